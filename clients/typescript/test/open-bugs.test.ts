import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { CandorClient } from "../src/index.js";
import { normalizeKey } from "../src/keys.js";
import { testExpectedFailure } from "./expected-failure.js";
import { formatEvent, sendProblem, startNode } from "./mock-node.js";

const TICK_FIELDS = { "Candor-Tick": "40000", "Candor-Shard-Count": "6" };

testExpectedFailure(
  "a read outlasts its attempt timeout while its body arrives",
  "only the size of the request's body extends an attempt",
  async (context) => {
    const edge = await startNode(context, (_, response) => {
      response.writeHead(200, { "Candor-Version": "0:1:0", "Content-Length": 1 << 20 });
      let partCount = 0;
      const timer = setInterval(() => {
        response[++partCount < 32 ? "write" : "end"](new Uint8Array(32 << 10));
      }, 50);
      response.on("close", () => {
        clearInterval(timer);
      });
    });
    const client = new CandorClient({ edges: [edge], attemptTimeoutMs: 300, timeoutMs: 3000 });
    await assert.doesNotReject(client.openSession().get("/large"));
  },
);

test("a large write with a long timeout is repeated after an unknown outcome", async (context) => {
  const ranges: number[][] = [];
  const origin = await startNode(context, (request, response) => {
    const ticks = String(request.headers["candor-ticks"]);
    request.resume().on("end", () => {
      if (ticks === "1-0") {
        sendProblem(response, 503, "write_expired", TICK_FIELDS);
      } else if (ranges.push(ticks.split("-").map(Number)) === 1) {
        response.writeHead(504).end();
      } else {
        response.writeHead(200, { "Candor-Version": "0:40000:0" }).end();
      }
    });
  });
  await new CandorClient({ origins: [origin], timeoutMs: 600_000 })
    .openSession()
    .writeBatch(Array.from({ length: 13 }, (_, index) => [`/${index}`, "x".repeat(1e6)] as const));
  const [minTick = NaN, maxTick = NaN] = ranges[1] ?? [];
  assert.ok(minTick <= Math.min(maxTick, 100_000), `the repeat has ticks ${minTick}-${maxTick}`);
});

testExpectedFailure(
  "silent origins of other shards do not fail a browser's write",
  "a browser hides the target of a redirect, so the origins are tried in list order",
  async (context) => {
    // AbortSignal.timeout does not keep the process running.
    const timer = setInterval(() => undefined, 1000);
    context.after(() => {
      clearInterval(timer);
    });
    const fetchAsBrowser: typeof fetch = (url, init) => {
      const request = new Request(url, init);
      const { hostname, pathname } = new URL(request.url);
      if (!["origin-0", "origin-5"].includes(hostname)) {
        return new Promise((_, reject) => {
          init?.signal?.addEventListener("abort", () => {
            reject(new Error(`${hostname} is silent`));
          });
        });
      }
      // Any origin forwards a batch.
      if (hostname === "origin-0" && pathname !== "/_candor/batch") {
        const redirect = Object.defineProperty(new Response(), "type", { value: "opaqueredirect" });
        return Promise.resolve(redirect);
      }
      return Promise.resolve(
        request.headers.get("Candor-Ticks") === "1-0"
          ? new Response('{"cause":"write_expired"}', { status: 503, headers: TICK_FIELDS })
          : new Response("", { headers: { "Candor-Version": "5:40000:0" } }),
      );
    };
    const client = new CandorClient({
      origins: Array.from({ length: 6 }, (_, index) => `http://origin-${index}`),
      fetch: fetchAsBrowser,
      attemptTimeoutMs: 250,
      timeoutMs: 1000,
    });
    await assert.doesNotReject(client.openSession().put("/key-of-shard-5", "1"));
  },
);

testExpectedFailure(
  "a stalled token function ends the call at its timeout",
  "the token function has no deadline",
  async () => {
    const client = new CandorClient({
      edges: ["http://edge"],
      token: () => new Promise(() => undefined),
      timeoutMs: 100,
    });
    const call = client.openSession().get("/a");
    assert.equal(await Promise.race([call.catch(() => "ended"), sleep(1000, "running")]), "ended");
  },
);

testExpectedFailure(
  "a watch after a lost version fails",
  "only a stale event with status 400 is final",
  async (context) => {
    const edge = await startNode(context, (_, response) => {
      response.writeHead(200).end(formatEvent("stale", { status: 503, cause: "lost_version" }));
    });
    const client = new CandorClient({ edges: [edge] });
    context.after(() => {
      client.close();
    });
    const failureCause = new Promise((resolve) => {
      client.openSession("0:7:0").watchKeys(["/a"], {
        onSnapshot: () => undefined,
        onStale: () => undefined,
        onFailure: (error) => {
          resolve(error.problemCause);
        },
      });
    });
    assert.equal(await Promise.race([failureCause, sleep(3000, "no failure")]), "lost_version");
  },
);

// The URL parser of other Node.js versions removes this dot segment.
if (new URL("http://node/files/.config/../readme").pathname.includes("..")) {
  testExpectedFailure(
    "a dot segment after a segment that starts with a dot is removed",
    "normalizeKey leaves dot segments to the URL parser",
    () => {
      assert.equal(normalizeKey("/files/.config/../readme"), "/files/readme");
    },
  );
}
