package dev.candor.core.origin;

import dev.candor.client.Version;

/** The answer to a {@link WriteRequest}. */
public sealed interface WriteResult {
  /** Why a write was refused. */
  enum Cause {
    NOT_SERVING("this replica does not serve the shard"),
    PRECONDITION_FAILED("the key's current version does not satisfy If-Match or If-None-Match"),
    UNKNOWN_DEPENDENCY("Candor-After names a tick that its shard has not reached"),
    LOST_VERSION(
        "Candor-After names a write that this shard's store lacks: restart the origin on its current data directory, or begin a new session"),
    COLLECTION_KEY("the key is a collection, which only its members change"),
    SHARD_FULL("the shard has no free key ID; it holds about 2^31 keys"),
    UNCONFIRMED_DEPENDENCY("Candor-After names a future tick, and its shard did not confirm it"),
    WRITE_EXPIRED(
        "the write waited over 5 s since it reached an origin, or is outside its Candor-Ticks"),
    IDEMPOTENCY_KEY_REUSED("a recent write with other content had this Idempotency-Key"),
    TOO_MANY_IDEMPOTENCY_KEYS(
        "the idempotency keys of the last 2 minutes fill 1/8 of the origin's heap"),
    PLACEMENT_CHANGING(
        "a key has just changed shard, and its former shard did not say whether it knows this Idempotency-Key"),
    STORE_FAILED("nothing was written, because the disk is full, or the store is damaged"),
    OVERLOADED("the write queue is full, or the store is too slow to drain it");

    private final String description;

    Cause(String description) {
      this.description = description;
    }

    public String getDescription() {
      return description;
    }
  }

  /** The write is durable, readable and announced. */
  record Written(Version version) implements WriteResult {}

  /** Nothing was written, so a retry is safe. */
  record Refused(Cause cause) implements WriteResult {}

  /** The commit timed out or its leader was deposed. The write may or may not take effect. */
  record Indeterminate() implements WriteResult {}
}
