package dev.candor.core.delta;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.random.RandomGenerator;

/**
 * Identifies the history that a delta or fill belongs to, so that a rolled-back store is detected.
 *
 * @param incarnation rises when an operator accepts the loss of writes
 * @param epoch random for each start or leader term; its low bits are the leader's replica index,
 *     and its high bits identify the writes on which it began, its base
 * @param writeCount the writes sealed in all epochs so far
 */
public record Lineage(long incarnation, long epoch, long writeCount) {
  private static final int REPLICA_BITS = 3;
  private static final int RANDOM_BITS = 39;
  private static final int BASE_BITS = 20;
  private static final long BASE_MASK = ((1L << BASE_BITS) - 1) << (RANDOM_BITS + REPLICA_BITS);

  /** Returns a positive epoch without a base. */
  public static long createEpoch(RandomGenerator random, int replicaIndex) {
    return random.nextLong(1, 1L << RANDOM_BITS) << REPLICA_BITS | replicaIndex;
  }

  /**
   * Returns the base of an epoch that begins at {@code startWriteCount}, given that this lineage is
   * the start of its predecessor. Epochs with no write between them have the same base.
   */
  public long computeSuccessorBase(long startWriteCount) {
    return startWriteCount == writeCount && (epoch & BASE_MASK) != 0
        ? epoch & BASE_MASK
        : Hashing.komihash5_0().hashLongLongToLong(epoch, startWriteCount) & BASE_MASK;
  }

  /** Returns whether this epoch and {@code otherEpoch} began on the same writes. */
  public boolean hasBaseOf(long otherEpoch) {
    return (epoch & BASE_MASK) != 0 && (epoch & BASE_MASK) == (otherEpoch & BASE_MASK);
  }

  /** Returns the index of the replica that leads this epoch. */
  public int replicaIndex() {
    return getReplicaIndex(epoch);
  }

  /** Returns the index of the replica that leads {@code epoch}. */
  public static int getReplicaIndex(long epoch) {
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
