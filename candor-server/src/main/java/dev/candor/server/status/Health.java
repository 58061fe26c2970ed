package dev.candor.server.status;

import com.fasterxml.jackson.annotation.JsonProperty;

/** The condition of the cluster or of a part of it, in order of severity. */
public enum Health {
  @JsonProperty("healthy")
  HEALTHY,
  /** No read is known to be refused, but a node is missing, lags or differs from the others. */
  @JsonProperty("degraded")
  DEGRADED,
  /** Reads or writes are refused, or a whole region does not answer. */
  @JsonProperty("failing")
  FAILING
}
