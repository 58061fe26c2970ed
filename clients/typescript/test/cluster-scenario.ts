// TypeScriptClientIT runs this against real nodes, in Node.js and in Chromium.
import {
  CandorClient,
  type ClientOptions,
  ConflictError,
  encodeSegment,
  type Snapshot,
} from "candor-client";

function assertEqual(actual: unknown, expected: unknown): void {
  if (JSON.stringify(actual) !== JSON.stringify(expected)) {
    throw new Error(`expected ${JSON.stringify(expected)}, but got ${JSON.stringify(actual)}`);
  }
}

async function waitUntil(isDone: () => boolean): Promise<void> {
  while (!isDone()) {
    await new Promise((resolve) => setTimeout(resolve, 10));
  }
}

async function checkReadsAndWrites(client: CandorClient, prefix: string): Promise<void> {
  const session = client.openSession();
  const key = `${prefix}/${encodeSegment("a+b c/é&key=?")}`;
  assertEqual((await session.get(key)).isPresent, false);
  const version = await session.put(key, "\ufefftext", { ifAbsent: true });
  const entry = await client.openSession(session.getVersions()).get(key);
  assertEqual(
    [entry.getText(), entry.version, entry.contentType],
    ["\ufefftext", version, "text/plain; charset=utf-8"],
  );
  const conflict = await session
    .put(key, "other", { ifAbsent: true })
    .catch((error: unknown) => error);
  assertEqual(conflict instanceof ConflictError, true);
  await session.put(key, new Uint8Array([255, 0]), { ifMatch: version });
  assertEqual([...(await session.getSnapshot([key])).getEntry(key).getBytes()], [255, 0]);
  await session.writeBatch([
    [key, null],
    [`${prefix}/json`, '{"price": 1}'],
    [`${prefix}/bytes`, new Uint8Array([200])],
  ]);
  await session.delete(`${prefix}/bytes`);
  const snapshot = await session.getSnapshot([key, `${prefix}/json`, `${prefix}/bytes`]);
  assertEqual(
    snapshot.entries.map((other) => other.isPresent && other.getJson()),
    [false, { price: 1 }, false],
  );
  assertEqual(/^\d+:\d+:\d+/.test(await session.purgeTags(["tag"])), true);
  assertEqual(/^\d+:\d+:\d+/.test(await session.purgePath("/page")), true);
}

/** The caller pauses the first edge once this logs "watching". */
async function checkWatchAndFailover(
  client: CandorClient,
  prefix: string,
  log: (line: string) => void,
): Promise<void> {
  const keys = Array.from({ length: 4096 }, (_, index) => `${prefix}/many/${index}`);
  const writer = client.openSession();
  await writer.writeBatch(keys.map((key) => [key, "0"]));
  const formatValues = ({ entries }: Snapshot): string =>
    entries.map((entry) => entry.getText()).join("");
  const events: string[] = [];
  const watch = client.openSession(writer.getVersions()).watchKeys(keys, {
    onSnapshot: (snapshot) => events.push(formatValues(snapshot)),
    onStale: () => events.push("stale"),
    onFailure: (error) => {
      log(error.message);
    },
  });
  const writeAndAwait = async (count: number): Promise<void> => {
    await writer.put(keys[count - 1] ?? "", "1");
    await waitUntil(() => events.at(-1) === "1".repeat(count).padEnd(keys.length, "0"));
  };
  for (let count = 1; count <= 10; count++) {
    await writeAndAwait(count);
  }
  const eventCount = events.length;
  log("watching");
  await waitUntil(() => events.includes("stale", eventCount));
  await writeAndAwait(11);
  assertEqual((await writer.get(`${prefix}/many/10`)).getText(), "1");
  watch.close();
  const shown = events.filter((event) => event !== "stale");
  assertEqual(shown, [...shown].sort());
}

/** Logs "passed" at the end, or else the reason. */
export async function runScenario(
  options: ClientOptions,
  prefix: string,
  log: (line: string) => void,
): Promise<void> {
  const client = new CandorClient(options);
  try {
    await checkReadsAndWrites(client, prefix);
    await checkWatchAndFailover(client, prefix, log);
    log("passed");
  } catch (error) {
    log(String(error));
  } finally {
    client.close();
  }
}
