import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";

export type Handler = (request: IncomingMessage, response: ServerResponse) => void;

/** Serves `handler` on a loopback port until the test ends, and returns its URL. */
export async function startNode(context: TestContext, handler: Handler): Promise<string> {
  const server = createServer(handler).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => {
    server.close().closeAllConnections();
  });
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

export function sendProblem(
  response: ServerResponse,
  status: number,
  cause: string,
  headers = {},
): void {
  response.writeHead(status, headers).end(JSON.stringify({ status, cause, detail: "scripted" }));
}

export function formatEvent(name: string, data: unknown): string {
  return `event: ${name}\ndata: ${JSON.stringify(data)}\n\n`;
}

/** Each value is also its version's tick. */
export function formatEntries(name: string, valuesByKey: Record<string, number>): string {
  const entries = Object.entries(valuesByKey).map(([key, value]) => ({
    key,
    version: `0:${value}:0`,
    value: String(value),
  }));
  return formatEvent(name, { entries });
}

export function formatHeartbeat(currentAtMs: number, sentAtMs = currentAtMs): string {
  return formatEvent("heartbeat", { current_at_ms: currentAtMs, sent_at_ms: sentAtMs });
}
