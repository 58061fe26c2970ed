import type { Cluster } from "./cluster.js";
import { type Entry, Snapshot } from "./entry.js";
import { type CandorError, isTransientStatus } from "./errors.js";
import { formatKeyParameters, RESERVED_PREFIX } from "./keys.js";
import { compareVersions, parseVersion } from "./versions.js";
import { type StreamRequests, WatchStream } from "./watch-stream.js";

const MAX_KEY_COUNT = 4096;

/** RFC 9110 asks proxies to accept targets of this length. */
const MAX_TARGET_LENGTH = 8000;

/** A stream's allowance for clock drift grows with its age, so a successor replaces it. */
const RENEWAL_INTERVAL_MS = 60_000;

/** A timer does not count a suspend, so this bounds the time to notice one. */
const CLOCK_POLL_MS = 100;

const MAX_BACKOFF_MS = 200;

export interface WatchListener {
  /**
   * Takes the current snapshot, and its entries that differ from the previous call's. After
   * `onStale`, those are all entries. A slow listener skips snapshots.
   */
  onSnapshot(snapshot: Snapshot, changedEntries: readonly Entry[]): void;

  /** Reports that no snapshot is known to be fresh, until the next `onSnapshot`. */
  onStale(): void;

  /** Reports a refusal that a retry cannot change, such as an expired token. The watch has ended. */
  onFailure(error: CandorError): void;
}

interface SessionVersions {
  getVersions(): string;
  isSkipped(entries: readonly Entry[]): boolean;
  addEntries(entries: readonly Entry[]): void;
  onClose(): void;
}

/**
 * A stream of consistent snapshots. If its edge fails, is silent or stays stale, it continues at
 * the next edge, and never with older versions.
 */
export class Watch {
  readonly #keyParameters: string;
  readonly #firstKeyParameter: string;
  #stream: WatchStream | undefined;
  #successor: WatchStream | undefined;
  #renewalMs = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;

  /** The entries of the last `onSnapshot`. */
  #entries: readonly Entry[] = [];
  /** Returns for how much longer those entries are known to be fresh. */
  #getRemainingMs = (): number => 0;
  #reportedState: "none" | "fresh" | "stale" = "none";
  #isClosed = false;

  constructor(
    private readonly cluster: Cluster,
    keys: readonly string[],
    private readonly listener: WatchListener,
    private readonly session: SessionVersions,
  ) {
    if (keys.length === 0 || keys.length > MAX_KEY_COUNT) {
      throw new RangeError(`a watch needs 1 to ${MAX_KEY_COUNT} keys, but has ${keys.length}`);
    }
    this.#keyParameters = formatKeyParameters(keys);
    this.#firstKeyParameter = formatKeyParameters(keys.slice(0, 1));
    this.#connect(cluster.getEdges().preferredNode);
    cluster.watches.add(this);
  }

  /** Whether the last snapshot is fresh at this instant, even if a blocked thread delays `onStale`. */
  get isFresh(): boolean {
    return (
      this.#reportedState === "fresh" &&
      this.#stream?.getStatus().freshEntries !== undefined &&
      this.#getRemainingMs() > 0
    );
  }

  /** Ends the watch. The listener gets no further call. */
  close(): void {
    this.#isClosed = true;
    this.#closeStreams();
    this.cluster.watches.delete(this);
    this.session.onClose();
  }

  #connect(node: string): void {
    this.#stream = this.#openStream(node);
    this.#setTimer(CLOCK_POLL_MS, this.#update);
  }

  #openStream(node: string): WatchStream {
    this.#renewalMs = performance.now() + RENEWAL_INTERVAL_MS;
    return new WatchStream(
      this.cluster.executor,
      this.#createRequests(),
      node,
      this.#scheduleUpdate,
    );
  }

  #createRequests(): StreamRequests {
    const warmUp = {
      method: "HEAD",
      target: `${RESERVED_PREFIX}watch?${this.#firstKeyParameter}`,
      headers: {},
    };
    const target = `${RESERVED_PREFIX}watch?changes&checks_age`;
    const headers = { "Candor-After": this.session.getVersions() };
    if (target.length + this.#keyParameters.length < MAX_TARGET_LENGTH) {
      return {
        warmUp,
        watch: { method: "GET", target: `${target}&${this.#keyParameters}`, headers },
      };
    }
    const formHeaders = { ...headers, "Content-Type": "application/x-www-form-urlencoded" };
    const body = new TextEncoder().encode(this.#keyParameters);
    return { warmUp, watch: { method: "POST", target, headers: formHeaders, body } };
  }

  /** A microtask keeps an exception of the listener from passing as a failure of the stream. */
  readonly #scheduleUpdate = (): void => {
    queueMicrotask(this.#update);
  };

  /** Calls the listener last, so that its exception or its `close` leaves a consistent state. */
  readonly #update = (): void => {
    const stream = this.#renewStream();
    if (stream === undefined) {
      return;
    }
    const { freshEntries, failure, remainingMs } = stream.getStatus();
    if (failure === undefined) {
      const isReported = this.#reportedState === "fresh" && freshEntries === this.#entries;
      const isSkipped =
        freshEntries !== undefined && !isReported && this.session.isSkipped(freshEntries);
      if (!isSkipped) {
        this.#getRemainingMs = stream.startCountdown(remainingMs);
      }
      const reportedMs = this.#getRemainingMs();
      this.#setTimer(
        Math.min(reportedMs > 0 ? reportedMs : remainingMs, remainingMs, CLOCK_POLL_MS),
        this.#update,
      );
      if (!isSkipped || reportedMs <= 0) {
        this.#reportEntries(isSkipped ? undefined : freshEntries);
      }
      return;
    }
    this.#closeStreams();
    if (isTransientStatus(failure.status)) {
      this.#setTimer((MAX_BACKOFF_MS * (1 + Math.random())) / 2, () => {
        this.#connect(this.cluster.getEdges().getNextNode(stream.node));
      });
    } else {
      this.#setTimer(0, () => {
        this.close();
        this.listener.onFailure(failure);
      });
    }
    this.#reportEntries(undefined);
  };

  /** Returns the current stream. A successor becomes that once it is fresh and no older. */
  #renewStream(): WatchStream | undefined {
    if (this.#stream !== undefined && performance.now() >= this.#renewalMs) {
      this.#successor?.close();
      this.#successor = this.#openStream(this.#stream.node);
    }
    const { freshEntries, failure } = this.#successor?.getStatus() ?? {};
    if (failure !== undefined) {
      // The stream continues, and a reconnection reports a lasting failure.
      this.#successor?.close();
      this.#successor = undefined;
    } else if (freshEntries?.every((entry, index) => !isOlder(entry, this.#entries[index]))) {
      this.#stream?.close();
      [this.#stream, this.#successor] = [this.#successor, undefined];
    }
    return this.#stream;
  }

  #reportEntries(entries: readonly Entry[] | undefined): void {
    if (this.#isClosed) {
      return;
    }
    if (entries === undefined) {
      // A watch that is still opening has nothing to report.
      if (
        this.#reportedState === "fresh" ||
        (this.#reportedState === "none" && this.#stream === undefined)
      ) {
        this.#reportedState = "stale";
        this.listener.onStale();
      }
      return;
    }
    const isFresh = this.#reportedState === "fresh";
    if (isFresh && entries === this.#entries) {
      return;
    }
    const changed = entries.filter(
      (entry, index) => !isFresh || entry.version !== this.#entries[index]?.version,
    );
    this.#entries = entries;
    this.#reportedState = "fresh";
    if (changed.length > 0) {
      this.session.addEntries(changed);
      this.listener.onSnapshot(new Snapshot(entries), changed);
    }
  }

  #setTimer(delayMs: number, action: () => void): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(action, delayMs);
  }

  #closeStreams(): void {
    clearTimeout(this.#timer);
    this.#stream?.close();
    this.#successor?.close();
    this.#stream = this.#successor = undefined;
  }
}

function isOlder(entry: Entry, shown: Entry | undefined): boolean {
  return (
    shown !== undefined &&
    compareVersions(parseVersion(entry.version), parseVersion(shown.version)) < 0
  );
}
