package dev.candor.client;

/** A write may have taken effect. If so, it precedes every later write of its session. */
public final class OutcomeUnknownException extends CandorException {
  OutcomeUnknownException(CandorException cause) {
    super("the write may have taken effect: " + cause.getMessage(), cause.getStatus(), cause);
  }
}
