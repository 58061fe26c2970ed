import type { Entry } from "./entry.js";
import { CandorError, parseProblem, wrapException } from "./errors.js";
import type { Executor, NodeRequest } from "./executor.js";
import { WatchState } from "./watch-state.js";

/** Counts on the wall clock, which runs through a suspend, but omits its backward steps. */
class Stopwatch {
  readonly #startMonotonicMs = performance.now();
  #startWallMs = Date.now();

  getElapsedMs(): number {
    const monotonicMs = performance.now() - this.#startMonotonicMs;
    const wallMs = Date.now();
    this.#startWallMs = Math.min(this.#startWallMs, wallMs - monotonicMs);
    return wallMs - this.#startWallMs;
  }
}

/** What a stream proves now. Without a `failure`, that holds for `remainingMs`. */
export interface StreamStatus {
  readonly freshEntries?: readonly Entry[];
  readonly failure?: CandorError;
  readonly remainingMs: number;
}

export interface StreamRequests {
  /** Opens a browser's connection, so that its handshakes do not count as age. */
  readonly warmUp: NodeRequest;
  readonly watch: NodeRequest;
}

/** One connection of a watch. */
export class WatchStream {
  readonly #abortController = new AbortController();
  readonly #description: string;
  #stopwatch = new Stopwatch();
  #state: WatchState | undefined;
  #failure: CandorError | undefined;

  /** Sends the requests, and calls `onProgress` whenever the status may have changed. */
  constructor(
    private readonly executor: Executor,
    requests: StreamRequests,
    readonly node: string,
    onProgress: () => void,
  ) {
    this.#description = `the watch at ${node}`;
    void this.#readEvents(requests, onProgress)
      .catch((error: unknown) =>
        error instanceof CandorError ? error : wrapException(this.#description, error),
      )
      .then((failure) => {
        this.#failure = failure;
        onProgress();
      });
  }

  getStatus(): StreamStatus {
    const deadlineMs = this.#state?.getDeadlineMs() ?? this.executor.settings.attemptTimeoutMs;
    const remainingMs = deadlineMs - this.#stopwatch.getElapsedMs();
    if (this.#failure === undefined && remainingMs > 0) {
      return { freshEntries: this.#state?.freshEntries, remainingMs };
    }
    return {
      failure: this.#failure ?? new CandorError(`${this.#description}: no fresh snapshot`),
      remainingMs,
    };
  }

  /** Returns a function that gives what is left of `durationMs`, counting a suspend. */
  startCountdown(durationMs: number): () => number {
    const stopwatch = this.#stopwatch;
    const deadlineMs = stopwatch.getElapsedMs() + durationMs;
    return () => deadlineMs - stopwatch.getElapsedMs();
  }

  close(): void {
    this.#abortController.abort();
  }

  /** Returns the reason for which the stream ended. */
  async #readEvents(
    { warmUp, watch }: StreamRequests,
    onProgress: () => void,
  ): Promise<CandorError> {
    const { executor, node } = this;
    const { signal } = this.#abortController;
    const headers = await executor.createHeaders(watch).catch((error: unknown) => {
      throw new CandorError(
        `cannot create the request of a watch: ${String(error)}`,
        401,
        "",
        error,
      );
    });
    await executor.sendRequest(warmUp, headers, node, signal);
    this.#stopwatch = new Stopwatch();
    const response = await executor.sendRequest(watch, headers, node, signal);
    if (response.status !== 200 || response.body === null) {
      return parseProblem(this.#description, response.status, await response.text());
    }
    const state = (this.#state = new WatchState(this.#description, this.#stopwatch.getElapsedMs()));
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let part = await reader.read(); !part.done; part = await reader.read()) {
      state.addText(part.value, this.#stopwatch.getElapsedMs());
      onProgress();
    }
    return new CandorError(`${this.#description}: the stream ended`);
  }
}
