package dev.candor.bench.summary;

/** The events that a run counts. */
public enum Count {
  WRITES_SCHEDULED,
  WRITES_ACKNOWLEDGED,
  READS_SCHEDULED,
  /** Served reads of connected edges. */
  READS_SERVED,
  READS_HIT,
  /** Reads that a connected edge answered with 503. */
  READS_REFUSED,
  /** Reads of edges that the fault schedule had disconnected, whatever their result. */
  DISCONNECTED_READS,
  DISCONNECTED_READS_REFUSED,
  /** Connected reads of a stable key that the same edge had served before. */
  REPEAT_READS,
  REPEAT_READS_HIT,
  /** Connected reads of a live order that the same edge had served before. */
  REPEAT_ORDER_READS,
  REPEAT_ORDER_READS_HIT,
  FAILOVER_ROUNDS,
  /** Writes of a shard during its scheduled failover, whatever their result. */
  FAILOVER_WRITES,
  /** Reads of a shard during its scheduled failover, whatever their result. */
  FAILOVER_READS,
  /** Rejected writes whose key was then read at its origin, for the history check. */
  REJECTED_WRITES_READ_BACK,
  /**
   * Polls that a connected edge answered with 503, and failed spot reads. Served polls count as no
   * read.
   */
  POLLS_REFUSED,
  /** Pairs of a probe write and an edge whose stale period ended with a refusal. */
  PAIRS_ENDED_BY_REFUSAL,
  /** Pairs of a probe and a connected edge that was polled or had a spot read. */
  PAIRS_READ,
  /** Those of them whose key was no hit before the write. */
  PAIRS_NOT_CACHED,
  /** Those of them whose deciding read waited in the load generator. */
  PAIRS_DELAYED_IN_GENERATOR,
  /** Pairs whose edge lost its record in a later fault. */
  PAIRS_WITHOUT_RECORD,
  /** Pairs whose edge served the old value to a read that was sent after its record. */
  RECORDS_CONTRADICTED,
  SPOT_READS,
  SPOT_READS_STALE,
  STORM_KEYS_SCHEDULED,
  STORM_KEYS_ACKNOWLEDGED,
  STORM_BATCHES_REFUSED,
  /** Stable keys read before a partition and next after its heal. */
  RETAINED_READS,
  RETAINED_READS_HIT,
  FAULTS
}
