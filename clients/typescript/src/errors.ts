/** An answer other than the expected one, or no answer. */
export class CandorError extends Error {
  override name = "CandorError";

  /**
   * @param status the HTTP status, or 0 if no answer arrived
   * @param problemCause the `cause` of the node's problem document, or ""
   */
  constructor(
    message: string,
    readonly status = 0,
    readonly problemCause = "",
    cause?: unknown,
  ) {
    super(message, { cause });
  }
}

/** The write's condition did not hold, and nothing was written. */
export class ConflictError extends CandorError {
  override name = "ConflictError";

  constructor(failure: CandorError) {
    super(failure.message, failure.status, failure.problemCause);
  }
}

/** No node served a read until the timeout, or a write was never sent. Nothing was written. */
export class UnavailableError extends CandorError {
  override name = "UnavailableError";

  constructor(failure: CandorError) {
    super(
      `no node answered in time: ${failure.message}`,
      failure.status,
      failure.problemCause,
      failure,
    );
  }
}

/** The write, or part of a batch, may have taken effect. It can no longer begin. */
export class OutcomeUnknownError extends CandorError {
  override name = "OutcomeUnknownError";

  constructor(failure: CandorError) {
    super(
      `the write may have taken effect: ${failure.message}`,
      failure.status,
      failure.problemCause,
      failure,
    );
  }
}

/** A malformed, reserved or too long key. Nothing was sent. */
export class InvalidKeyError extends TypeError {
  override name = "InvalidKeyError";

  constructor(key: string, problem: string) {
    super(`key ${JSON.stringify(key.slice(0, 80))} ${problem}`);
  }
}

const TRANSIENT_STATUSES = new Set([0, 307, 429, 500, 502, 503, 504]);

/** Returns whether another node, or a later attempt, may answer differently. */
export function isTransientStatus(status: number): boolean {
  return TRANSIENT_STATUSES.has(status);
}

/** Converts a refusal whose `body` should be a problem document. */
export function parseProblem(request: string, status: number, body: string): CandorError {
  try {
    const {
      cause = "",
      title = "",
      detail = title,
    } = JSON.parse(body) as Record<string, string | undefined>;
    return new CandorError(`${request}: ${status} ${cause}: ${detail}`, status, cause);
  } catch {
    return new CandorError(
      `${request}: ${status}: the body is not application/problem+json`,
      status,
    );
  }
}

/** Converts the exception of a request that got no answer. */
export function wrapException(request: string, exception: unknown): CandorError {
  const reason =
    exception instanceof Error && exception.cause instanceof Error ? exception.cause : exception;
  return new CandorError(`${request}: ${String(reason)}`, 0, "", exception);
}
