import { Cluster } from "./cluster.js";
import { Executor } from "./executor.js";
import { Session } from "./session.js";

export interface ClientOptions {
  /** The edges that serve reads, in order of preference. A URL may have a path prefix. */
  readonly edges?: readonly (string | URL)[];
  /** Origins that take writes. Any subset works, since origins redirect to the leader. */
  readonly origins?: readonly (string | URL)[];
  /** The bearer token, or a function that is called before each attempt. */
  readonly token?: string | (() => string | Promise<string>);
  /** The limit for one call, with all its retries. The default is 10,000. */
  readonly timeoutMs?: number;
  /** The wait for one node before trying the next. The default is 2,500. */
  readonly attemptTimeoutMs?: number;
  /** "include" sends a browser's JWT cookie to edges of another origin. */
  readonly credentials?: RequestCredentials;
  /** Replaces the global `fetch`, for example to present a client certificate. */
  readonly fetch?: typeof fetch;
}

/** A Candor cluster. Create one for the process or page, and open a session for each user or job. */
export class CandorClient {
  readonly #cluster: Cluster;

  constructor(options: ClientOptions) {
    const {
      edges = [],
      origins = [],
      token = "",
      timeoutMs = 10_000,
      attemptTimeoutMs = 2500,
    } = options;
    if (edges.length + origins.length === 0) {
      throw new TypeError("a client needs at least one URL in edges or origins");
    }
    for (const [name, value] of Object.entries({ timeoutMs, attemptTimeoutMs })) {
      // A timer with a longer delay fires at once.
      if (!(value > 0 && value < 2 ** 31)) {
        throw new RangeError(`${name} must be positive and below 2^31, but is ${value}`);
      }
    }
    const executor = new Executor({
      timeoutMs,
      attemptTimeoutMs,
      getToken: typeof token === "string" ? () => token : token,
      credentials: options.credentials ?? "same-origin",
      fetch: options.fetch ?? fetch,
    });
    this.#cluster = new Cluster(executor, parseNodeUrls(edges), parseNodeUrls(origins));
  }

  /** Opens a session that continues after `versions`. Sessions hold no resources. */
  openSession(versions = ""): Session {
    return new Session(this.#cluster, versions);
  }

  /** Ends all watches, which would otherwise keep a Node.js process running. */
  close(): void {
    for (const watch of this.#cluster.watches) {
      watch.close();
    }
  }
}

function parseNodeUrls(urls: readonly (string | URL)[]): string[] {
  const nodes = urls.map((text) => {
    const url = URL.canParse(text) ? new URL(text) : undefined;
    if (url?.protocol !== "http:" && url?.protocol !== "https:") {
      throw new TypeError(`node URL ${String(text)} is not http(s)://HOST[:PORT][/PREFIX]`);
    }
    return url.origin + url.pathname.replace(/\/$/, "");
  });
  return [...new Set(nodes)];
}
