package dev.candor.core.region;

import dev.candor.core.fill.RegionMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Peer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * An owner's choice of the followers that share its queries, by the slot's read rate, and their
 * announcement to the region. A slot with few reads has none, however large the region is.
 */
final class ServingFollowers {
  /** A follower is added for each multiple of this rate, which takes a tenth of a core or more. */
  static final int READS_PER_HOLDER_SECOND = 10_000;

  /**
   * A candidate that owns slots itself is added only at this multiple of that rate. Under an even
   * load it relieves nobody, and costs undelayed copies and a hop for each first read.
   */
  private static final int OWNING_CANDIDATE_FACTOR = 4;

  private static final long REPEAT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** An edge forgets an announcement after this time. */
  static final long EXPIRY_NANOS = 3 * REPEAT_INTERVAL_NANOS;

  private static final int MAX_FOLLOWER_COUNT = 15;

  /**
   * A new follower costs a copy of the whole slot, so the rate's peak decays with this constant.
   */
  private static final double PEAK_DECAY_NANOS = 60e9;

  private static final long SELECTION_INTERVAL_NANOS = Report.IDLE_INTERVAL_NANOS;

  /** An announcement goes to the members in this many steps. */
  private static final int ANNOUNCEMENT_STEP_COUNT = 20;

  private static final int NOT_ANNOUNCING = Integer.MAX_VALUE;

  private final RegionContext context;
  private final SlotState slot;
  private List<Peer> selected = List.of();
  private double peakReadsPerSecond;
  private long selectionNanos = Stamps.NONE;
  private long ownedSinceNanos = Long.MAX_VALUE;
  private int nextMemberIndex = NOT_ANNOUNCING;
  private long stepNanos = Stamps.NONE;

  ServingFollowers(RegionContext context, SlotState slot) {
    this.context = context;
    this.slot = slot;
  }

  /** Returns the followers that need every version at once; none unless this edge is the owner. */
  List<Peer> selectFollowers(double readsPerSecond, Predicate<Peer> isUsable, long nowNanos) {
    if (!slot.isOwner()) {
      ownedSinceNanos = Long.MAX_VALUE;
      selectionNanos = Stamps.NONE;
      selected = List.of();
    } else if (nowNanos - selectionNanos >= SELECTION_INTERVAL_NANOS) {
      ownedSinceNanos = Math.min(ownedSinceNanos, nowNanos);
      double decay = StrictMath.exp((double) (selectionNanos - nowNanos) / PEAK_DECAY_NANOS);
      peakReadsPerSecond = Math.max(readsPerSecond, peakReadsPerSecond * decay);
      selectionNanos = nowNanos;
      selected = computeFollowers(isUsable, nowNanos);
    }
    return selected;
  }

  /** Continues the announcement of the selected followers that satisfy {@code mayServe}. */
  void announceFollowers(Predicate<Peer> mayServe, long nowNanos) {
    if (!slot.isOwner() || nowNanos - stepNanos < Report.INTERVAL_NANOS) {
      return;
    }
    List<Peer> serving = selected.stream().filter(mayServe).toList();
    boolean isRepeatDue = !serving.isEmpty() && nowNanos - stepNanos >= REPEAT_INTERVAL_NANOS;
    if (isRepeatDue || !serving.equals(slot.getFollowers())) {
      nextMemberIndex = 0;
    }
    if (nextMemberIndex == NOT_ANNOUNCING) {
      return;
    }
    stepNanos = nowNanos;
    var announcement = new RegionMessage.Followers(slot.shard, slot.getOwnership(), serving);
    slot.learnFollowers(announcement, nowNanos);
    List<Peer> members = context.environment().members().getMembers();
    int endIndex = nextMemberIndex + Math.ceilDiv(members.size(), ANNOUNCEMENT_STEP_COUNT);
    for (int index = nextMemberIndex; index < Math.min(endIndex, members.size()); index++) {
      if (!members.get(index).equals(context.self())) {
        context.send(members.get(index).address(), announcement);
      }
    }
    nextMemberIndex = endIndex < members.size() ? endIndex : NOT_ANNOUNCING;
  }

  /**
   * Edges outside the pool add capacity, and so relieve the owner of its share of all its slots.
   * The other candidates own slots themselves, and serve only a slot that is hot by itself.
   */
  private List<Peer> computeFollowers(Predicate<Peer> isUsable, long nowNanos) {
    double load = peakReadsPerSecond / READS_PER_HOLDER_SECOND;
    int outsiderCount =
        (int) Math.min(MAX_FOLLOWER_COUNT, load * context.assignment().getMaxSlotCount());
    List<Peer> outsiders =
        outsiderCount == 0 ? List.of() : context.assignment().selectOutsiders(outsiderCount);
    // A new owner keeps its predecessor's followers until they have reported their reads.
    int inheritedCount =
        nowNanos - ownedSinceNanos < REPEAT_INTERVAL_NANOS ? slot.getFollowers().size() : 0;
    boolean areCandidatesOwners =
        context.state().getShardCount() >= context.assignment().getPool().size();
    int candidateCount = (int) (areCandidatesOwners ? load / OWNING_CANDIDATE_FACTOR : load);
    int count = Math.max(Math.max(outsiders.size(), inheritedCount), candidateCount);
    if (count == 0) {
      return List.of();
    }
    Set<Peer> peers = new LinkedHashSet<>(slot.getFollowers());
    peers.retainAll(context.environment().members().getMembers());
    peers.addAll(outsiders);
    peers.addAll(slot.getCandidates());
    return peers.stream().filter(isUsable).limit(Math.min(count, MAX_FOLLOWER_COUNT)).toList();
  }
}
