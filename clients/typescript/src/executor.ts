import {
  CandorError,
  ConflictError,
  isTransientStatus,
  OutcomeUnknownError,
  parseProblem,
  UnavailableError,
  wrapException,
} from "./errors.js";
import type { NodeSelector } from "./node-selector.js";
import { mergeVersions, parseVersions, WHOLE_TICK_INDEX } from "./versions.js";
import type { WriteAttempts } from "./write-attempts.js";

const MAX_REDIRECT_COUNT = 4;
const MAX_BACKOFF_MS = 100;

/** An attempt gets one more attempt timeout for each such part of its body. */
const BYTES_PER_ATTEMPT_TIMEOUT = 128 << 10;

/** A path without a query that some proxies change. The node compares it with the one that arrives. */
const REWRITABLE_PATH = /^(?![^?]*\?).*(?:[%;]|\/\/)/;
/** The codes with which Node.js reports that it sent nothing. Browsers report none. */
const CONNECT_ERROR_CODES = new Set([
  "ECONNREFUSED",
  "ENOTFOUND",
  "EAI_AGAIN",
  "UND_ERR_CONNECT_TIMEOUT",
]);

/** A request that any edge, or any origin, can take. Empty header fields are omitted. */
export interface NodeRequest {
  readonly method: string;
  /** The escaped path and query. */
  readonly target: string;
  readonly headers: Readonly<Record<string, string>>;
  readonly body?: Uint8Array<ArrayBuffer>;
}

export interface Answer {
  readonly node: string;
  readonly status: number;
  readonly headers: Headers;
  readonly body: Uint8Array;
}

export interface ExecutorSettings {
  readonly timeoutMs: number;
  readonly attemptTimeoutMs: number;
  readonly getToken: () => string | Promise<string>;
  readonly credentials: RequestCredentials;
  readonly fetch: typeof fetch;
}

export function sleep(delayMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

/** Returns the value of `Candor-Version`, which every successful answer has. */
export function getAnswerVersions(answer: Answer): string {
  const versions = mergeVersions(answer.headers.get("Candor-Version") ?? "");
  if (versions === "") {
    throw new CandorError(`${answer.node} answered without Candor-Version`, answer.status);
  }
  return versions;
}

/** Sends a request until a node answers it. `WriteAttempts` makes that safe for a write. */
export class Executor {
  /** From the answer to a probe, which precedes every attempt that can take effect. */
  shardCount = 1;

  constructor(readonly settings: ExecutorSettings) {}

  /** Returns a 2xx answer, or the 404 of an absent key. A read has no `attempts`. */
  async execute(
    request: NodeRequest,
    selector: NodeSelector,
    attempts?: WriteAttempts,
  ): Promise<Answer> {
    const deadlineMs = performance.now() + this.settings.timeoutMs;
    const attemptTimeoutMs =
      this.settings.attemptTimeoutMs *
      (1 + Math.floor((request.body?.length ?? 0) / BYTES_PER_ATTEMPT_TIMEOUT));
    let node = selector.selectNode();
    let reportedFailure: CandorError | undefined;
    for (let attemptCount = 1; ; attemptCount++) {
      const description = `${request.method} ${node}${request.target}`;
      const headers = await this.createHeaders(request);
      const sentMs = performance.now();
      const expiryMs = Math.min(deadlineMs, sentMs + attemptTimeoutMs);
      for (const [name, value] of Object.entries(
        attempts?.startAttempt(selector.tickEstimate, expiryMs) ?? {},
      )) {
        headers.set(name, value);
      }
      const progress = { isAnswered: false };
      const answer = await this.#followRedirects(request, headers, node, expiryMs, progress).catch(
        (exception: unknown) => wrapException(description, exception),
      );
      if (!(answer instanceof CandorError)) {
        const isProbeAnswered =
          this.#recordReportedTick(answer, selector) && attempts?.isProbe === true;
        if (isProbeAnswered || !isTransientStatus(answer.status)) {
          selector.recordAnswer(answer.node);
        }
        if (isSuccess(request, answer)) {
          const [version] = attempts
            ? parseVersions(answer.headers.get("Candor-Version") ?? "")
            : [];
          if (version !== undefined) {
            selector.tickEstimate.recordTick(Number(version.tick), sentMs);
          }
          return answer;
        }
        if (isProbeAnswered && performance.now() < deadlineMs) {
          node = selector.selectNode();
          continue;
        }
      }
      const failure =
        answer instanceof CandorError
          ? answer
          : parseProblem(description, answer.status, new TextDecoder().decode(answer.body));
      if (failure.status === 412) {
        // A repeat gets the answer of the attempt that arrived first.
        throw new ConflictError(failure);
      }
      if (attempts?.canTakeEffect && mayHaveTakenEffect(failure, progress.isAnswered)) {
        attempts.recordUnknownOutcome();
      }
      // A node's own explanation says more than a later connection error.
      reportedFailure = failure.status !== 0 ? failure : (reportedFailure ?? failure);
      const backoffMs = computeBackoffMs(attemptCount, selector.nodes.length);
      const isRetryable =
        (isTransientStatus(failure.status) || isAwaitingFence(request, failure)) &&
        !attempts?.isExhausted(failure.problemCause);
      if (!isRetryable || deadlineMs - performance.now() <= backoffMs + MAX_BACKOFF_MS) {
        throw isTransientStatus(reportedFailure.status)
          ? new UnavailableError(reportedFailure)
          : reportedFailure;
      }
      await sleep(backoffMs);
      node = selector.getNextNode(node);
    }
  }

  /** As `execute`, but any failure after an unanswered attempt is an `OutcomeUnknownError`. */
  async executeWrite(
    request: NodeRequest,
    selector: NodeSelector,
    attempts: WriteAttempts,
  ): Promise<Answer> {
    try {
      return await this.execute(request, selector, attempts);
    } catch (error) {
      if (attempts.lastPossibleTick === 0 || error instanceof ConflictError) {
        throw error;
      }
      throw new OutcomeUnknownError(
        error instanceof CandorError ? error : wrapException(request.target, error),
      );
    }
  }

  /** Asks for the current token, and adds it to the request's fields. */
  async createHeaders(request: NodeRequest): Promise<Headers> {
    const token = (await this.settings.getToken()).trim();
    const fields = {
      ...request.headers,
      Authorization: token && `Bearer ${token}`,
      "Candor-Path": REWRITABLE_PATH.test(request.target) ? request.target : "",
    };
    return new Headers(Object.entries(fields).filter(([, value]) => value !== ""));
  }

  sendRequest(
    request: NodeRequest,
    headers: Headers,
    node: string,
    signal: AbortSignal,
  ): Promise<Response> {
    // A browser's fetch must not be called as a method.
    const { fetch, credentials } = this.settings;
    return fetch(node + request.target, {
      method: request.method,
      headers,
      body: request.body,
      signal,
      credentials,
      cache: "no-store",
      // fetch would drop Authorization on its way to the leader.
      redirect: "manual",
    });
  }

  async #followRedirects(
    request: NodeRequest,
    headers: Headers,
    firstNode: string,
    expiryMs: number,
    progress: { isAnswered: boolean },
  ): Promise<Answer> {
    const signal = AbortSignal.timeout(Math.max(1, Math.ceil(expiryMs - performance.now())));
    for (let node = firstNode, redirectCount = 0; ; redirectCount++) {
      const response = await this.sendRequest(request, headers, node, signal);
      progress.isAnswered = true;
      const body = new Uint8Array(await response.arrayBuffer());
      // A browser hides the target of a redirect, so the call tries the next node instead.
      const status = response.type === "opaqueredirect" ? 307 : response.status;
      const location = status === 307 ? response.headers.get("Location") : null;
      const next =
        location === null ? undefined : getBaseUrl(new URL(location, node), request.target);
      if (
        next === undefined ||
        redirectCount === MAX_REDIRECT_COUNT ||
        (node.startsWith("https:") && !next.startsWith("https:"))
      ) {
        return { node, status, headers: response.headers, body };
      }
      node = next;
    }
  }

  /** Returns whether `answer` reported the shard's tick. */
  #recordReportedTick(answer: Answer, selector: NodeSelector): boolean {
    this.shardCount = Number(answer.headers.get("Candor-Shard-Count") ?? this.shardCount);
    const tick = Number(answer.headers.get("Candor-Tick"));
    if (tick > 0) {
      selector.tickEstimate.recordTick(tick);
    }
    return tick > 0;
  }
}

/** Returns `url` without `target`, and so with the path prefix of a node behind a proxy. */
function getBaseUrl(url: URL, target: string): string {
  const path = url.pathname + url.search;
  return url.origin + (path.endsWith(target) ? path.slice(0, -target.length) : "");
}

function isSuccess(request: NodeRequest, { status, headers }: Answer): boolean {
  return (
    (status >= 200 && status < 300) ||
    (status === 404 && request.method === "GET" && headers.has("Candor-Version"))
  );
}

/**
 * A proxy that loses an answer may repeat the request, so neither a redirect nor a refusal says
 * anything about its first copy.
 */
function mayHaveTakenEffect(failure: CandorError, isAnswered: boolean): boolean {
  const code = (failure.cause as { cause?: { code?: string } } | undefined)?.cause?.code;
  return isAnswered
    ? isTransientStatus(failure.status) || failure.status >= 500
    : !CONNECT_ERROR_CODES.has(code ?? "");
}

/** The tick of a session's fence, also of another process's, can be in the near future. */
function isAwaitingFence(request: NodeRequest, failure: CandorError): boolean {
  return (
    failure.problemCause === "unknown_dependency" &&
    parseVersions(request.headers["Candor-After"] ?? "").some(
      ({ index }) => index === WHOLE_TICK_INDEX,
    )
  );
}

/** Returns 0 within a pass over the nodes, and a growing random delay between passes. */
function computeBackoffMs(attemptCount: number, nodeCount: number): number {
  const limitMs = Math.min(MAX_BACKOFF_MS, (20 * attemptCount) / nodeCount);
  return attemptCount % nodeCount === 0 ? (limitMs * (1 + Math.random())) / 2 : 0;
}
