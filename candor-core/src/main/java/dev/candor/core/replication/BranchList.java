package dev.candor.core.replication;

import dev.candor.core.origin.StoreKeys;
import dev.candor.core.origin.StoreView;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The branches of a replicated shard's log, oldest first (journal/forks.md). Replicas can forget
 * committed entries only together with a jump of the term, and the first leader after each jump
 * commits a new branch. Two logs that continued separately therefore have different branches.
 */
public record BranchList(List<Branch> branches) {
  public static final BranchList EMPTY = new BranchList(List.of());

  /** The least jump of the term. Elections raise it by far less. */
  public static final long JUMP_TERMS = 1 << 20;

  /**
   * One continuation of the log.
   *
   * @param id random, so it also identifies the branches before this one
   * @param term the term of the leader that committed this branch
   * @param index the index of an entry of {@code term} that was committed before
   */
  public record Branch(long id, long term, long index) {
    @Override
    public String toString() {
      return "branch %016x of term %d".formatted(id, term);
    }
  }

  public BranchList {
    branches = List.copyOf(branches);
  }

  public static BranchList load(StoreView view) {
    byte[] encoded = view.get(StoreKeys.forBranchList());
    return encoded == null ? EMPTY : decode(encoded);
  }

  /**
   * Returns the list that the leader of {@code term} commits before it serves: this one, with a new
   * branch if the term has jumped since the last. That jump can be downward, because the terms of a
   * former single copy restart at the wall clock.
   *
   * @param appliedIndex the index of a committed entry of {@code term}
   */
  public BranchList continueIn(long term, long appliedIndex, RandomGenerator random) {
    if (!branches.isEmpty()
        && term >= branches.getLast().term
        && term - branches.getLast().term < JUMP_TERMS) {
      return this;
    }
    Branch branch = new Branch(random.nextLong(), term, appliedIndex);
    return new BranchList(Stream.concat(branches.stream(), Stream.of(branch)).toList());
  }

  public int size() {
    return branches.size();
  }

  public boolean isPrefixOf(BranchList other) {
    return branches.isEmpty()
        || (size() <= other.size() && branches.getLast().equals(other.branches.get(size() - 1)));
  }

  /** Returns whether this list has all branches of {@code other}, and more. */
  public boolean isExtensionOf(BranchList other) {
    return size() > other.size() && other.isPrefixOf(this);
  }

  public boolean contradicts(BranchList other) {
    return !isPrefixOf(other) && !other.isPrefixOf(this);
  }

  public static BranchList decode(byte[] encoded) {
    return new BranchList(
        new WireReader(encoded)
            .readList(in -> new Branch(in.readLong(), in.readVarLong(), in.readVarLong())));
  }

  public byte[] encode() {
    WireWriter writer = new WireWriter();
    writer.writeList(
        branches,
        (branch, out) -> {
          out.writeLong(branch.id);
          out.writeVarLong(branch.term);
          out.writeVarLong(branch.index);
        });
    return writer.toByteArray();
  }
}
