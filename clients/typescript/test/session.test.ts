import assert from "node:assert/strict";
import type { IncomingHttpHeaders } from "node:http";
import { test } from "node:test";
import { CandorClient, OutcomeUnknownError, UnavailableError } from "../src/index.js";
import { type Handler, sendProblem, startNode } from "./mock-node.js";

/** Answers probes as an origin of two shards does, and passes the other attempts to `handler`. */
function createOrigin(handler: Handler): Handler {
  return (request, response) => {
    if (request.headers["candor-ticks"] === "1-0") {
      sendProblem(response, 503, "write_expired", {
        "Candor-Tick": Date.now(),
        "Candor-Shard-Count": 2,
      });
    } else {
      handler(request, response);
    }
  };
}

test("a read moves past a refusing edge, and stays with the one that answered", async (context) => {
  const log: string[] = [];
  const refusing = await startNode(context, (_, response) => {
    log.push("refusing");
    sendProblem(response, 503, "shard_unreachable");
  });
  const serving = await startNode(context, (request, response) => {
    log.push(`after ${String(request.headers["candor-after"])}`);
    response.writeHead(200, { "Candor-Version": "1:7:0" }).end("\ufeffvalue");
  });
  const session = new CandorClient({ edges: [refusing, serving] }).openSession("0:3:0");
  assert.equal((await session.get("/a")).getText(), "\ufeffvalue");
  await session.get("/a");
  assert.deepEqual(log, ["refusing", "after 0:3:0", "after 0:3:0, 1:7:0"]);
});

test("a proxy's 404 is not an absent key", async (context) => {
  const edge = await startNode(context, (_, response) => response.writeHead(404).end("missing"));
  await assert.rejects(new CandorClient({ edges: [edge] }).openSession().get("/a"), {
    status: 404,
  });
});

test("a write follows a redirect with its token, and repeats with one idempotency key", async (context) => {
  const attempts: IncomingHttpHeaders[] = [];
  const leader = await startNode(
    context,
    createOrigin((request, response) => {
      if (attempts.push(request.headers) === 1) {
        response.destroy();
      } else {
        response.writeHead(204, { "Candor-Version": `1:${Date.now()}:0` }).end();
      }
    }),
  );
  const follower = await startNode(context, (request, response) =>
    response.writeHead(307, { Location: leader + String(request.url) }).end(),
  );
  await new CandorClient({ origins: [follower], token: "secret" }).openSession().put("/a", "1");
  assert.deepEqual(
    attempts.map((headers) => headers.authorization),
    ["Bearer secret", "Bearer secret"],
  );
  assert.match(String(attempts[0]?.["idempotency-key"]), /^\d+-\d+$/);
  assert.equal(attempts[0]?.["idempotency-key"], attempts[1]?.["idempotency-key"]);
});

test("an attempt with a long timeout can be repeated at once", async (context) => {
  const ranges: number[][] = [];
  const origin = await startNode(
    context,
    createOrigin((request, response) => {
      const count = ranges.push(String(request.headers["candor-ticks"]).split("-").map(Number));
      response.writeHead(count === 1 ? 504 : 204, { "Candor-Version": `0:${Date.now()}:0` }).end();
    }),
  );
  await new CandorClient({ origins: [origin], timeoutMs: 600_000, attemptTimeoutMs: 600_000 })
    .openSession()
    .put("/a", "1");
  const [firstMin = NaN, firstMax = NaN, secondMin = NaN, secondMax = NaN] = ranges.flat();
  assert.ok(firstMax < firstMin + 120_000);
  assert.ok(secondMin < firstMin + 30_000 && secondMin < secondMax);
});

test("a call ends once no further attempt can take effect", async (context) => {
  let attemptCount = 0;
  const origin = await startNode(
    context,
    createOrigin((_, response) => {
      attemptCount++;
      sendProblem(response, 503, "write_expired", { "Candor-Tick": Date.now() + 900_000 });
    }),
  );
  const session = new CandorClient({ origins: [origin] }).openSession();
  await assert.rejects(session.put("/a", "1"), OutcomeUnknownError);
  assert.equal(attemptCount, 2);
});

test("the write after an unknown outcome is ordered after every attempt of that one", async (context) => {
  const lostMaxTicks: number[] = [];
  let next: IncomingHttpHeaders = {};
  const origin = await startNode(
    context,
    createOrigin((request, response) => {
      if (request.url === "/lost") {
        lostMaxTicks.push(Number(String(request.headers["candor-ticks"]).split("-")[1]));
        // A later 401 must not hide the proxy's 503 before it.
        response.writeHead(lostMaxTicks.length === 1 ? 503 : 401).end();
      } else {
        next = request.headers;
        response.writeHead(204, { "Candor-Version": `0:${Date.now() + 1}:0` }).end();
      }
    }),
  );
  const session = new CandorClient({ origins: [origin] }).openSession();
  await assert.rejects(session.put("/lost", "1"), OutcomeUnknownError);
  const fenceTick = lostMaxTicks[0] ?? NaN;
  const version = await session.put("/next", "2");
  assert.equal(
    next["candor-after"],
    `0:${fenceTick}:999999999999999999, 1:${fenceTick}:999999999999999999`,
  );
  assert.ok(parseInt(String(next["candor-ticks"])) > fenceTick);
  assert.equal(session.getVersions(), version);
});

test("a write is known to have had no effect only if no attempt that could have one was sent", async () => {
  const probeAnswer = { status: 503, headers: { "Candor-Tick": "1000" } };
  const refuse = () => Promise.resolve(Response.json({ cause: "no_leader" }, { status: 503 }));
  const disconnect = () =>
    Promise.reject(new TypeError("fetch failed", { cause: { code: "ECONNREFUSED" } }));
  const redirect = (url: string) =>
    url.startsWith("http://origin/")
      ? Promise.resolve(Response.redirect("http://leader/a", 307))
      : disconnect();
  const put = (answer: (url: string) => Promise<Response>, answersProbe = true) =>
    new CandorClient({
      origins: ["http://origin"],
      timeoutMs: 500,
      fetch: (url, init) =>
        answersProbe && new Headers(init?.headers).get("Candor-Ticks") === "1-0"
          ? Promise.resolve(Response.json({ cause: "write_expired" }, probeAnswer))
          : answer(url as string),
    })
      .openSession()
      .put("/a", "1");

  await assert.rejects(put(refuse, false), UnavailableError);
  await assert.rejects(put(disconnect), UnavailableError);
  // A proxy may have repeated the write, after losing the answer to its first copy.
  await assert.rejects(put(refuse), OutcomeUnknownError);
  await assert.rejects(put(redirect), OutcomeUnknownError);
});

test("a path that a proxy may change is repeated in a field", async () => {
  const sentPaths: (string | null)[] = [];
  const session = new CandorClient({
    edges: ["http://edge"],
    fetch: (_, init) => {
      sentPaths.push(new Headers(init?.headers).get("Candor-Path"));
      return Promise.resolve(
        Response.json({ entries: [] }, { headers: { "Candor-Version": "0:1:0" } }),
      );
    },
  }).openSession();
  await Promise.all(["/a%2Fb", "/a//b", "/a/b"].map((key) => session.get(key)));
  await session.getSnapshot(["/a%2Fb"]);
  assert.deepEqual(sentPaths, ["/a%2Fb", "/a//b", null, null]);
});

test("bad input is refused before anything is sent", async () => {
  assert.throws(() => new CandorClient({ edges: ["edge:80"] }), /node URL edge:80/);
  assert.throws(() => new CandorClient({ edges: ["http://edge"], timeoutMs: NaN }), /timeoutMs/);
  const session = new CandorClient({
    origins: ["http://origin"],
    fetch: () => assert.fail("sent"),
  }).openSession();
  await assert.rejects(session.put("/a", "\ud800"), /unpaired surrogate/);
  await assert.rejects(
    session.put("/a", { price: 1 } as never),
    /neither a string nor a Uint8Array/,
  );
  await assert.rejects(
    session.writeBatch([["/a", 5 as never]]),
    /neither a string nor a Uint8Array/,
  );
  await assert.rejects(session.put("/a", "1", { ifMatch: "" }), /SHARD:TICK:INDEX/);
  await assert.rejects(session.get("/a"), /needs at least one URL in edges/);
});
