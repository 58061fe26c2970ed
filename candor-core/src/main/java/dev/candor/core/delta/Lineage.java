package dev.candor.core.delta;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.random.RandomGenerator;

/**
 * Identifies the history that a delta or fill belongs to, so that a rolled-back store is detected.
 *
 * @param incarnation rises when an operator accepts the loss of writes
 * @param epoch random for each start or leader term; its low bits are the leader's replica index
 * @param writeCount the writes sealed in all epochs so far
 */
public record Lineage(long incarnation, long epoch, long writeCount) {
  private static final int REPLICA_BITS = 3;
  private static final int RANDOM_BITS = 39;

  /** Returns a positive epoch that takes 6 bytes on the wire. */
  public static long createEpoch(RandomGenerator random, int replicaIndex) {
    return random.nextLong(1, 1L << RANDOM_BITS) << REPLICA_BITS | replicaIndex;
  }

  /** Returns the index of the replica that leads this epoch. */
  public int replicaIndex() {
    return (int) (epoch & ((1 << REPLICA_BITS) - 1));
  }

  public static Lineage decode(WireReader reader) {
    return new Lineage(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
  }

  public void encode(WireWriter writer) {
    writer.writeVarLong(incarnation);
    writer.writeVarLong(epoch);
    writer.writeVarLong(writeCount);
  }
}
