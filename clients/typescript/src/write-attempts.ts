/** A shard's clock may be 8.3% slow, which puts an estimate of this age 5 s ahead. */
const MAX_ESTIMATE_AGE_MS = 60_000;

/** How far the estimate may be ahead of the shard before the shard corrects it. */
const MAX_LEAD_TICKS = 2000;

/** A shard remembers an `Idempotency-Key` for at least this many ticks. */
const IDEMPOTENCY_TICKS = 120_000;

/** A shard that cannot measure its downtime skips this many ticks, so no range may end later. */
const MAX_EXTRAPOLATED_TICKS = 110_000;

/** Leaves the answer to a probe 10 s of `MAX_EXTRAPOLATED_TICKS`. */
const MAX_RANGE_MS = 100_000;

/** Estimates a shard's tick from its answers, without the wall clock. Ticks stay below 2^53. */
export class TickEstimate {
  #offsetTicks = 0;
  #recordedMs = -Infinity;

  /** Takes a tick that the shard reached after `earliestMs`, and by now. */
  recordTick(tick: number, earliestMs = performance.now()): void {
    const nowMs = performance.now();
    this.#offsetTicks = Math.min(Math.max(this.#offsetTicks, tick - nowMs), tick - earliestMs);
    this.#recordedMs = nowMs;
  }

  /** Returns whether a recent answer supports a range that ends at `endMs`. */
  isConfirmedUntil(endMs: number): boolean {
    return (
      performance.now() - this.#recordedMs < MAX_ESTIMATE_AGE_MS &&
      endMs - this.#recordedMs <= MAX_EXTRAPOLATED_TICKS
    );
  }

  getTick(timeMs: number): number {
    return Math.floor(this.#offsetTicks + timeMs);
  }
}

/**
 * Makes the attempts of one write take effect at most once, however long the network delays them.
 * They share an `Idempotency-Key`, each expires with its timeout, and all of their tick ranges lie
 * within the time for which a shard remembers the key.
 *
 * Until the shard's tick is known, an attempt is a probe: its range is empty, so it cannot take
 * effect, and its refusal names the tick.
 */
export class WriteAttempts {
  // crypto.randomUUID is missing outside secure contexts.
  readonly #idempotencyKey = crypto.getRandomValues(new BigUint64Array(2)).join("-");
  #allowedTicks: { min: number; max: number };
  #attemptTicks = { min: 1, max: 0 };
  isProbe = false;

  /** The highest tick at which an unanswered attempt can take effect, or 0. */
  lastPossibleTick = 0;

  constructor(minTick: number) {
    this.#allowedTicks = { min: minTick, max: Infinity };
  }

  /** Returns the header fields of an attempt that expires at `expiryMs`. */
  startAttempt(estimate: TickEstimate, expiryMs: number): Record<string, string> {
    const endMs = Math.min(expiryMs, performance.now() + MAX_RANGE_MS);
    this.isProbe = !estimate.isConfirmedUntil(endMs);
    this.#attemptTicks = this.isProbe
      ? { min: 1, max: 0 }
      : {
          min: Math.max(
            this.#allowedTicks.min,
            estimate.getTick(performance.now()) - MAX_LEAD_TICKS,
          ),
          max: Math.min(this.#allowedTicks.max, estimate.getTick(endMs)),
        };
    return {
      "Idempotency-Key": this.#idempotencyKey,
      "Candor-Ticks": `${this.#attemptTicks.min}-${this.#attemptTicks.max}`,
    };
  }

  get canTakeEffect(): boolean {
    return this.#attemptTicks.min <= this.#attemptTicks.max;
  }

  /**
   * Returns whether the last attempt followed all allowed ticks, and its `problemCause` shows that
   * the shard has no result of an earlier one.
   */
  isExhausted(problemCause: string): boolean {
    return this.#attemptTicks.min > this.#allowedTicks.max && problemCause === "write_expired";
  }

  /** Records that the last attempt may have taken effect, or may still do so. */
  recordUnknownOutcome(): void {
    const { min, max } = this.#attemptTicks;
    this.lastPossibleTick = Math.max(this.lastPossibleTick, max);
    this.#allowedTicks = {
      min: Math.max(this.#allowedTicks.min, max - IDEMPOTENCY_TICKS),
      max: Math.min(this.#allowedTicks.max, min + IDEMPOTENCY_TICKS),
    };
  }
}
