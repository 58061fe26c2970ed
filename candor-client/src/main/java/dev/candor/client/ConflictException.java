package dev.candor.client;

/** The key is not in the state that a conditional write expected. Nothing was written. */
public final class ConflictException extends CandorException {
  ConflictException(CandorException cause) {
    super(String.valueOf(cause.getMessage()), 412, cause);
  }
}
