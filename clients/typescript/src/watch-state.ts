import { mergeChanges } from "./changes.js";
import { type Entry, parseEntries } from "./entry.js";
import { parseProblem } from "./errors.js";

/** The bound of 1 s, less the time by which a timer usually fires late. */
const MAX_AGE_MS = 990;

/** Twice the interval of an edge's comments. */
const SILENCE_TIMEOUT_MS = 1000;

const STALE_TIMEOUT_MS = 2000;

/** The edge's clock may run this much faster than the client's without an effect on freshness. */
const MAX_CLOCK_DRIFT = 0.001;

/**
 * What the events of one connection prove. It keeps only the latest snapshot. Times are
 * milliseconds since the request was sent.
 */
export class WatchState {
  /** The entries that are fresh until the deadline. */
  freshEntries: readonly Entry[] | undefined;

  #unconfirmedEntries: readonly Entry[] | undefined;
  #line = "";
  #eventName = "";
  #eventData = "";

  /** A time no later than the start of the edge's count of `current_at_ms`. */
  #startMs = 0;

  #lastTextMs: number;
  #staleSinceMs: number;
  #freshUntilMs = 0;

  /** Creates the state of a response whose head arrived at `nowMs`. */
  constructor(
    private readonly description: string,
    nowMs: number,
  ) {
    this.#lastTextMs = nowMs;
    this.#staleSinceMs = nowMs;
  }

  /** Takes the next part of the body. Throws if an event is malformed, or is a final refusal. */
  addText(text: string, nowMs: number): void {
    this.#lastTextMs = nowMs;
    const [first = "", ...others] = text.split("\n");
    this.#line += first;
    for (const part of others) {
      this.#addLine(this.#line, nowMs);
      this.#line = part;
    }
  }

  /** Returns the time at which the watch must leave this connection, unless more events arrive. */
  getDeadlineMs(): number {
    if (this.freshEntries) {
      return this.#freshUntilMs;
    }
    const silenceDeadlineMs = this.#lastTextMs + SILENCE_TIMEOUT_MS;
    // On a slow link, the first snapshot may take any time to arrive.
    return this.#eventName === "snapshot" && !this.#unconfirmedEntries
      ? silenceDeadlineMs
      : Math.min(silenceDeadlineMs, this.#staleSinceMs + STALE_TIMEOUT_MS);
  }

  #addLine(line: string, nowMs: number): void {
    if (line.startsWith("event:")) {
      this.#eventName = line.slice("event:".length).trim();
    } else if (line.startsWith("data:")) {
      this.#eventData = line.slice("data:".length);
    } else if (line.trim() === "") {
      this.#dispatchEvent(nowMs);
      this.#eventName = this.#eventData = "";
    }
  }

  #dispatchEvent(nowMs: number): void {
    switch (this.#eventName) {
      case "snapshot":
        this.#setUnconfirmedEntries(parseEntries(this.#eventData), nowMs);
        break;
      case "changes":
        this.#setUnconfirmedEntries(this.#mergeChanges(), nowMs);
        break;
      case "heartbeat":
        this.#confirmEntries(nowMs);
        break;
      case "stale":
        // After any other status, another edge or a new token may succeed.
        if ((JSON.parse(this.#eventData) as { status?: number }).status === 400) {
          throw parseProblem(this.description, 400, this.#eventData);
        }
        this.#staleSinceMs = this.freshEntries ? nowMs : this.#staleSinceMs;
        this.freshEntries = this.#unconfirmedEntries = undefined;
    }
  }

  #mergeChanges(): Entry[] {
    const base = this.#unconfirmedEntries ?? this.freshEntries;
    if (base === undefined) {
      throw new SyntaxError("the event changes follows no snapshot");
    }
    return mergeChanges(base, this.#eventData);
  }

  #setUnconfirmedEntries(entries: readonly Entry[], nowMs: number): void {
    this.#staleSinceMs = this.#unconfirmedEntries ? this.#staleSinceMs : nowMs;
    this.#unconfirmedEntries = entries;
  }

  #confirmEntries(nowMs: number): void {
    const { current_at_ms: currentAtMs, sent_at_ms: sentAtMs } = JSON.parse(
      this.#eventData,
    ) as Record<string, unknown>;
    if (typeof currentAtMs !== "number" || typeof sentAtMs !== "number") {
      throw new SyntaxError("the event heartbeat lacks current_at_ms or sent_at_ms");
    }
    // No event arrives before it was sent, which limits the error of a larger drift.
    this.#startMs = Math.min(this.#startMs, nowMs - sentAtMs);
    const expiryMs =
      this.#startMs + currentAtMs - Math.abs(sentAtMs) * MAX_CLOCK_DRIFT + MAX_AGE_MS;
    if (expiryMs > nowMs) {
      this.#freshUntilMs = expiryMs;
      this.freshEntries = this.#unconfirmedEntries ?? this.freshEntries;
      this.#unconfirmedEntries = undefined;
    }
  }
}
