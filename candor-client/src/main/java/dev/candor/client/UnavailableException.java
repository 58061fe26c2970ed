package dev.candor.client;

import java.time.Duration;

/** No node served a read until the timeout, or a write was never sent. It is safe to repeat. */
public final class UnavailableException extends CandorException {
  UnavailableException(Duration timeout, CandorException cause) {
    super(
        "no node served the request within " + timeout.toMillis() + " ms: " + cause.getMessage(),
        cause.getStatus(),
        cause);
  }
}
