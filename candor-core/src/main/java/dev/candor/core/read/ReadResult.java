package dev.candor.core.read;

import dev.candor.core.fill.Value;
import java.util.List;

/** The answer to a {@link ReadRequest}. */
public sealed interface ReadResult {
  /** Where the bodies came from. */
  enum Source {
    /** This edge's memory alone. */
    HIT,
    /** This edge's memory, confirmed by another node. */
    REVALIDATED,
    /** Another node. */
    MISS
  }

  /** Why a read was refused. */
  enum Cause {
    SHARD_UNREACHABLE("the edge has no path to the shard and cannot prove that a value is fresh"),
    POSTGRES_UNAVAILABLE(
        "its origin is reachable, but cannot prove that it has every commit of its PostgreSQL database; 'candor status' names the database's problem"),
    TIMEOUT("no provably fresh and causally ordered value arrived before the read's deadline"),
    UNKNOWN_VERSION("Candor-After names a tick that no origin is known to have reached"),
    LOST_VERSION(
        "Candor-After names a write that its shard's store lacks: restart that origin on its current data directory, or begin a new session"),
    ROW_WITHHELD("the key's value is withheld"),
    INTERNAL_ERROR("the read failed unexpectedly; the node's log has the stack trace"),
    OVERLOADED("the limit on waiting reads or on origin fills is reached"),
    CLOCK_SKEW(
        "the clocks of the PostgreSQL databases or their origins disagree, and the rows change too often to prove their commit order without clocks; candor_postgres_clock_offset_seconds shows the offsets");

    private final String description;

    Cause(String description) {
      this.description = description;
    }

    public String getDescription() {
      return description;
    }
  }

  /** One value for each requested key, in request order. */
  record Served(List<Value> values, Source source) implements ReadResult {}

  /** A refusal, with a shard that the read was waiting for. */
  record Refused(Cause cause, int shard, String description) implements ReadResult {
    public Refused(Cause cause, int shard) {
      this(cause, shard, cause.description);
    }

    /** Returns whether the read would not have been refused without its {@code Candor-After}. */
    public boolean isVersionRefused() {
      return cause == Cause.LOST_VERSION || cause == Cause.UNKNOWN_VERSION;
    }

    public static Refused forWithheld(Value marker) {
      return new Refused(
          Cause.ROW_WITHHELD,
          marker.version().shard(),
          Cause.ROW_WITHHELD.description + ": " + marker.getWithheldReason());
    }
  }
}
