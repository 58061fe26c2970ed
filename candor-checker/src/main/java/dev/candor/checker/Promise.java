package dev.candor.checker;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The promises that docs/promises.md defines. */
public enum Promise {
  INTEGRITY,
  DURABILITY,
  FRESHNESS,
  NO_BLIND_SERVING,
  CAUSAL_ORDER,
  CONSISTENT_PAGE,
  COMMIT_ORDER,
  NO_RESURRECTION,
  ONE_REFETCH,
  CONVERGENCE,
  NO_COORDINATOR;

  /** The bound of freshness and of no blind serving. */
  public static final long FRESHNESS_NANOS = 1_000_000_000L;

  /** The time after a change of connectivity from which connected reads must be served. */
  public static final long CONVERGENCE_NANOS = 10_000_000_000L;

  @JsonValue
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
