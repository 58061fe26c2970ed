package dev.candor.client;

import org.jspecify.annotations.Nullable;

/**
 * A request failed. Unless this is an {@link OutcomeUnknownException}, a failed write had no
 * effect.
 */
public sealed class CandorException extends RuntimeException
    permits ConflictException, OutcomeUnknownException, UnavailableException {
  private final int status;
  private final String problemCause;
  private final String detail;

  CandorException(String message, int status, @Nullable Throwable cause) {
    super(message, cause);
    this.status = status;
    problemCause = cause instanceof CandorException answer ? answer.problemCause : "";
    detail = cause instanceof CandorException answer ? answer.detail : message;
  }

  /** Describes an answer; {@code problemCause} is empty unless a Candor node wrote it. */
  CandorException(String request, int status, String problemCause, String detail) {
    super(request + ": HTTP " + status + ": " + detail);
    this.status = status;
    this.problemCause = problemCause;
    this.detail = detail;
  }

  /** Returns the {@code cause} of the node's answer, such as {@code overloaded}, or "". */
  public String getProblemCause() {
    return problemCause;
  }

  /** Returns the node's explanation, or the connection error if there was no answer. */
  public String getDetail() {
    return detail;
  }

  /** Returns the HTTP status of the answer, or 0 if there was none. */
  public int getStatus() {
    return status;
  }
}
