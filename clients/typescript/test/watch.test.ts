import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { CandorClient, type Session, type Watch } from "../src/index.js";
import { formatEntries, formatEvent, formatHeartbeat } from "./mock-node.js";

/** A watch of /a and /b on scripted streams, with a fake clock. */
class Harness {
  readonly events: string[] = [];
  readonly streams: {
    url: string;
    after: string | null;
    isClosed: boolean;
    send: (text: string) => void;
  }[] = [];
  readonly session: Session;
  readonly watch: Watch;
  wallOffsetMs = 0;
  #nowMs = 0;

  constructor(private readonly context: TestContext) {
    context.mock.timers.enable({ apis: ["setTimeout"] });
    context.mock.method(performance, "now", () => this.#nowMs);
    context.mock.method(Date, "now", () => this.#nowMs + this.wallOffsetMs);
    const client = new CandorClient({
      edges: ["http://first", "http://second"],
      origins: ["http://origin"],
      fetch: this.#fetch,
    });
    this.session = client.openSession();
    this.watch = this.session.watchKeys(["/a", "/b"], {
      onSnapshot: (_, changed) =>
        this.events.push(changed.map((entry) => entry.key + entry.getText()).join()),
      onStale: () => this.events.push("stale"),
      onFailure: (error) => this.events.push(error.problemCause),
    });
  }

  readonly #fetch: typeof fetch = (url, init) => {
    const request = new Request(url, init);
    if (!request.url.includes("/_candor/watch")) {
      const status = request.url.endsWith("/absent") ? 404 : 200;
      return Promise.resolve(new Response("", { status, headers: { "Candor-Version": "0:3:0" } }));
    }
    const body = new ReadableStream<Uint8Array>({
      start: (controller) => {
        if (request.method === "HEAD") {
          controller.close();
          return;
        }
        const send = (text: string): void => {
          controller.enqueue(new TextEncoder().encode(text));
        };
        const stream = {
          url: request.url,
          after: request.headers.get("Candor-After"),
          isClosed: false,
          send,
        };
        init?.signal?.addEventListener("abort", () => (stream.isClosed = true));
        this.streams.push(stream);
      },
    });
    return Promise.resolve(new Response(body));
  };

  async advanceClock(durationMs: number): Promise<void> {
    for (let remainingMs = durationMs; remainingMs >= 0; remainingMs -= 10) {
      await new Promise(setImmediate);
      const stepMs = Math.min(remainingMs, 10);
      this.#nowMs += stepMs;
      this.context.mock.timers.tick(stepMs);
    }
    await new Promise(setImmediate);
  }

  async sendText(streamIndex: number, text: string): Promise<void> {
    await this.advanceClock(0);
    const stream = this.streams[streamIndex];
    assert.ok(stream, `stream ${streamIndex} is not open`);
    stream.send(text);
    await this.advanceClock(0);
  }
}

const FIRST_SNAPSHOT = formatEntries("snapshot", { "/a": 1, "/b": 1 }) + formatHeartbeat(0);

test("a silent edge makes the snapshot stale within 1 s, and the next edge continues after it", async (context) => {
  const harness = new Harness(context);
  await harness.sendText(0, FIRST_SNAPSHOT);
  await harness.sendText(0, formatEntries("changes", { "/b": 2 }) + formatHeartbeat(0));
  await harness.advanceClock(970);
  assert.ok(harness.watch.isFresh);
  await harness.advanceClock(30);
  assert.deepEqual(harness.events, ["/a1,/b1", "/b2", "stale"]);
  await harness.advanceClock(230);
  assert.match(harness.streams[1]?.url ?? "", /^http:\/\/second\/_candor\/watch\?changes/);
  assert.equal(harness.streams[1]?.after, "0:2:0");
  await harness.sendText(1, formatEntries("snapshot", { "/a": 1, "/b": 2 }) + formatHeartbeat(0));
  assert.equal(harness.events.at(-1), "/a1,/b2");
});

const SESSION_CALLS: Record<string, (session: Session) => Promise<unknown>> = {
  put: (session) => session.put("/a", "3"),
  get: (session) => session.get("/a"),
  batch: (session) => session.writeBatch(Object.entries({ "/other": "3", "/a": "3" })),
  member: (session) => session.put("/a/member", "3"),
};

for (const [name, call] of Object.entries(SESSION_CALLS)) {
  test(`a snapshot below the session's ${name} is skipped, and the last one still expires`, async (context) => {
    const harness = new Harness(context);
    const formatChange = (value: number, currentAtMs: number): string =>
      formatEntries("changes", { "/a": value }).replace(
        '"value"',
        '"content_type":"application/json; candor=collection","value"',
      ) + formatHeartbeat(currentAtMs);
    await harness.sendText(0, FIRST_SNAPSHOT);
    await harness.advanceClock(500);
    await call(harness.session);

    await harness.sendText(0, formatChange(2, 500));
    assert.ok(harness.watch.isFresh);
    await harness.advanceClock(500);
    assert.ok(!harness.watch.isFresh);
    await harness.sendText(0, formatChange(3, 1000));

    assert.deepEqual(harness.events, ["/a1,/b1", "stale", "/a3,/b1"]);
  });
}

/** Returns whether the collection /a at tick 2 is skipped after a read of `memberKey` at tick 3. */
async function isSkippedAfterRead(
  context: TestContext,
  memberKey: string,
  members: object[],
): Promise<boolean> {
  const harness = new Harness(context);
  await harness.session.get(memberKey);
  const entries = [
    {
      key: "/a",
      version: "0:2:0",
      content_type: "application/json; candor=collection",
      value: JSON.stringify(members),
    },
    { key: "/b", version: "0:1:0", value: "1" },
  ];
  await harness.sendText(0, formatEvent("snapshot", { entries }) + formatHeartbeat(0));
  return harness.events.length === 0;
}

for (const members of [[], [{ key: "/a/member" }]]) {
  test(`a collection of ${members.length} keys below a member that the session has read is skipped`, async (context) => {
    assert.ok(await isSkippedAfterRead(context, "/a/member", members));
  });
}

test("a read of a row skips no collection of rows", async (context) => {
  assert.ok(!(await isSkippedAfterRead(context, "/a/1", [{ id: 2 }])));
});

test("a collection with a member that the session has read as absent is skipped", async (context) => {
  assert.ok(await isSkippedAfterRead(context, "/a/absent", [{ key: "/a/absent" }]));
});

test("a read of an absent key skips no collection without it", async (context) => {
  assert.ok(!(await isSkippedAfterRead(context, "/a/absent", [{ key: "/a/member" }])));
});

test("a write below a key that is no collection skips no snapshot", async (context) => {
  const harness = new Harness(context);
  await harness.session.put("/a/member", "3");
  await harness.sendText(0, FIRST_SNAPSHOT);
  assert.deepEqual(harness.events, ["/a1,/b1"]);
});

test("a suspend is noticed, also after a backward step of the wall clock", async (context) => {
  const harness = new Harness(context);
  await harness.sendText(0, FIRST_SNAPSHOT);
  harness.wallOffsetMs = -5000;
  await harness.advanceClock(100);
  harness.wallOffsetMs += 2000;
  assert.ok(!harness.watch.isFresh);
  await harness.sendText(0, formatEntries("changes", { "/a": 2 }) + formatHeartbeat(90));
  assert.deepEqual(harness.events, ["/a1,/b1", "stale"]);
});

test("a successor replaces the stream once it is no older, without an event", async (context) => {
  const harness = new Harness(context);
  await harness.sendText(0, FIRST_SNAPSHOT);
  for (let elapsedMs = 500; elapsedMs <= 60_000; elapsedMs += 500) {
    await harness.advanceClock(500);
    await harness.sendText(0, formatHeartbeat(elapsedMs));
  }
  await harness.sendText(0, formatEntries("changes", { "/a": 2 }) + formatHeartbeat(60_000));
  await harness.sendText(1, FIRST_SNAPSHOT);
  assert.equal(harness.streams[0]?.isClosed, false);
  await harness.sendText(1, formatEntries("changes", { "/a": 2 }) + formatHeartbeat(0));
  assert.equal(harness.streams[0].isClosed, true);
  assert.deepEqual(harness.events, ["/a1,/b1", "/a2"]);
});

test("a final refusal ends the watch", async (context) => {
  const harness = new Harness(context);
  await harness.sendText(0, FIRST_SNAPSHOT);
  await harness.sendText(0, formatEvent("stale", { status: 400, cause: "event_too_large" }));
  await harness.advanceClock(1000);
  assert.deepEqual(harness.events, ["/a1,/b1", "stale", "event_too_large"]);
  assert.equal(harness.streams.length, 1);
});

test("a closed watch calls no listener and opens no stream", async (context) => {
  const harness = new Harness(context);
  await harness.sendText(0, FIRST_SNAPSHOT);
  harness.watch.close();
  await harness.advanceClock(3000);
  assert.deepEqual(harness.events, ["/a1,/b1"]);
  assert.deepEqual(
    harness.streams.map((stream) => stream.isClosed),
    [true],
  );
});
