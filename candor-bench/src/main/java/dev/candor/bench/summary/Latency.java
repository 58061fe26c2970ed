package dev.candor.bench.summary;

/** The durations that a run records. A request's is measured from its scheduled time. */
public enum Latency {
  WRITE("write"),
  PROBE_WRITE("probe write"),
  STORM_BATCH("storm batch"),
  READ("read"),
  HIT("read, hit"),
  MISS("read, miss"),
  RECENT_READ("read, recent key"),
  OTHER_READ("read, other key"),
  OTHER_READ_EXCESS("read, other key, less round trip"),
  SNAPSHOT("snapshot"),
  RECENT_SNAPSHOT("snapshot, recent keys"),
  OTHER_SNAPSHOT("snapshot, other"),
  OTHER_SNAPSHOT_EXCESS("snapshot, other, less round trip"),
  CONNECTED_REFUSAL("refusal while connected"),
  REFUSAL("refusal while disconnected"),
  STORM("storm, all acknowledged"),
  STORM_TO_APPLIED("storm, applied at an edge"),
  START_TO_SERVING("fleet up to serving every shard"),
  HEAL_TO_SERVING("heal to serving every shard"),
  HEAL_TO_HITS("heal to hits on every shard"),
  JOIN_TO_SERVING("listening to serving every shard"),
  LEADER_LOSS_TO_WRITES("leader lost to writes resumed"),
  LEADER_LOSS_TO_READS("leader lost to new values visible"),
  PAIR_EXCESS("excess per write and edge"),
  POLL_AFTER_RECORD("poll later than record by"),
  POLL_BEFORE_RECORD("poll earlier than record by"),
  SCHEDULE_LAG("load generator behind schedule");

  private final String label;

  Latency(String label) {
    this.label = label;
  }

  public String getLabel() {
    return label;
  }
}
