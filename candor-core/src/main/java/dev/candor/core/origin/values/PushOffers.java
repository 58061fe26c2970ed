package dev.candor.core.origin.values;

import dev.candor.core.fill.Fill;
import dev.candor.core.fill.PushPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one tick that their routes allow to be pushed, in columns. Every region selects
 * from the same instance, and shares the fills that it creates.
 */
final class PushOffers {
  /**
   * Each region visits every offer on the mesh thread, and its budget pays for fewer than these.
   * Occasionally written keys take only half, so that a large batch leaves room for the others.
   */
  static final int MAX_SIZE = 1 << 16;

  private final SealedChanges changes;
  private final int[] changeIndexes;
  private final int[] interestBits;
  private final boolean[] needsInterest;
  private final boolean[] isOccasional;
  private final @Nullable Fill[] fills;
  private final @Nullable Fill[] fillsWithoutBodies;
  private int size;

  PushOffers(
      SealedChanges changes,
      Function<String, PushPolicy> policies,
      WriteBursts bursts,
      long nowNanos) {
    this.changes = changes;
    changeIndexes = new int[changes.size()];
    interestBits = new int[changes.size()];
    needsInterest = new boolean[changes.size()];
    isOccasional = new boolean[changes.size()];
    for (int index = 0; index < changes.size(); index++) {
      interestBits[index] = PushFilter.getBitIndex(changes.getKey(index).hashCode());
    }
    bursts.beginTick(interestBits, nowNanos);
    for (int index = 0; index < changes.size(); index++) {
      PushPolicy policy = policies.apply(changes.getKey(index));
      if (policy == PushPolicy.NEVER) {
        continue;
      }
      WriteBursts.Activity activity = bursts.recordWrite(interestBits[index]);
      int maxSize = activity == WriteBursts.Activity.OCCASIONAL ? MAX_SIZE / 2 : MAX_SIZE;
      if (size < maxSize && changes.isVisible(index)) {
        changeIndexes[size] = index;
        interestBits[size] = interestBits[index];
        needsInterest[size] =
            policy == PushPolicy.RECENT && activity != WriteBursts.Activity.NEW_BURST;
        isOccasional[size++] = activity == WriteBursts.Activity.OCCASIONAL;
      }
    }
    fills = new Fill[size];
    fillsWithoutBodies = new Fill[size];
  }

  int size() {
    return size;
  }

  /** Returns the key's {@link PushFilter#getBitIndex}. */
  int getInterestBit(int offer) {
    return interestBits[offer];
  }

  /** Returns false if the route or a new burst pushes the change to every region. */
  boolean needsInterest(int offer) {
    return needsInterest[offer];
  }

  boolean isOccasional(int offer) {
    return isOccasional[offer];
  }

  int estimateBytes(int offer) {
    return changes.estimateFillBytes(changeIndexes[offer]);
  }

  List<Fill> listFills(IntArrayList offers) {
    List<Fill> listed = new ArrayList<>(offers.size());
    for (int index = 0; index < offers.size(); index++) {
      listed.add(getFill(offers.getInt(index)));
    }
    return listed;
  }

  /** Lists {@link Fill#omitBody} of each of {@link #listFills}. */
  List<Fill> listFillsWithoutBodies(IntArrayList offers) {
    List<Fill> listed = new ArrayList<>(offers.size());
    for (int index = 0; index < offers.size(); index++) {
      int offer = offers.getInt(index);
      Fill fill = fillsWithoutBodies[offer];
      if (fill == null) {
        fill = getFill(offer).omitBody();
        fillsWithoutBodies[offer] = fill;
      }
      listed.add(fill);
    }
    return listed;
  }

  private Fill getFill(int offer) {
    Fill fill = fills[offer];
    if (fill == null) {
      fill = changes.createFill(changeIndexes[offer]);
      fills[offer] = fill;
    }
    return fill;
  }
}
