package dev.candor.core.node;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of every shard, as one node knows them: those of its settings, until a shard has
 * announced others. It only routes messages, so a stale entry costs time but no right answer.
 * Thread-safe.
 */
public final class ReplicaDirectory {
  /**
   * Orders the announcements of one shard.
   *
   * @param generation raised by a running shard that finds an announcement of another history, as
   *     after a restore
   */
  public record Revision(int shard, long generation, long historyId, long version) {
    private static final Comparator<Revision> ORDER =
        Comparator.comparingLong(Revision::generation)
            .thenComparingLong(Revision::historyId)
            .thenComparingLong(Revision::version);

    public boolean supersedes(@Nullable Revision other) {
      return other == null || ORDER.compare(this, other) > 0;
    }

    public static Revision decode(WireReader reader) {
      return new Revision(
          Topology.decodeShard(reader),
          decodeGeneration(reader),
          reader.readLong(),
          reader.readVarLong());
    }

    public void encode(WireWriter writer) {
      writer.writeVarLong(shard);
      writer.writeVarLong(generation);
      writer.writeLong(historyId);
      writer.writeVarLong(version);
    }
  }

  /** A set that one of its shard's origins has published. */
  public record Announcement(long generation, ReplicaSet set) {
    public Revision getRevision() {
      return new Revision(set.shard(), generation, set.historyId(), set.version());
    }

    public static Announcement decode(WireReader reader) {
      return new Announcement(decodeGeneration(reader), ReplicaSet.decode(reader));
    }

    public void encode(WireWriter writer) {
      writer.writeVarLong(generation);
      set.encode(writer);
    }
  }

  /** Everything that one change replaces. All but {@code shardsByAddress} is by shard. */
  private record State(
      long changeCount,
      Map<Integer, Announcement> announcements,
      Map<Integer, ReplicaSet> candidates,
      List<ReplicaSet> sets,
      List<List<Address>> addresses,
      Map<Address, Integer> shardsByAddress) {}

  private final List<ReplicaSet> configuredSets;
  private volatile State state;
  private int ownShard = -1;
  private long ownHistoryId;
  private volatile long highestOwnVersion;

  /** Takes the sets of the settings, by shard. */
  public ReplicaDirectory(List<ReplicaSet> configuredSets) {
    this.configuredSets = List.copyOf(configuredSets);
    state = createState(0, Map.of(), Map.of());
  }

  /** Returns a directory whose replicas have only mesh addresses. */
  public static ReplicaDirectory fromAddresses(List<List<Address>> origins) {
    return new ReplicaDirectory(
        IntStream.range(0, origins.size())
            .mapToObj(
                shard ->
                    ReplicaSet.fromSettings(
                        shard,
                        origins.get(shard).stream()
                            .map(address -> new Replica(0, address, 0, 0, null, true))
                            .toList()))
            .toList());
  }

  /** Returns 0 while no announcement is known, and rises with each one. */
  public long getChangeCount() {
    return state.changeCount;
  }

  public List<ReplicaSet> listSets() {
    return state.sets;
  }

  public List<ReplicaSet> listConfiguredSets() {
    return configuredSets;
  }

  /** Lists the mesh addresses of each shard's voters and learners. */
  public List<List<Address>> listAddresses() {
    return state.addresses;
  }

  /**
   * Lists every address at which {@code shard} may answer if its known replicas do not: also those
   * of its {@link #findCandidate candidate} and of the settings, where a restore would run.
   */
  public List<Address> listContacts(int shard) {
    State current = state;
    return Stream.of(
            current.sets.get(shard), current.candidates.get(shard), configuredSets.get(shard))
        .filter(Objects::nonNull)
        .flatMap(set -> set.listAddresses().stream())
        .distinct()
        .toList();
  }

  /** Returns the last set of {@link #addIntroduction} that did not outrank the known one. */
  public @Nullable ReplicaSet findCandidate(int shard) {
    return state.candidates.get(shard);
  }

  /** Returns the replica with {@code index}, or a voter if this node knows no such replica. */
  public Replica getReplica(int shard, int index) {
    ReplicaSet set = state.sets.get(shard);
    Replica replica = set.findByIndex(index);
    return replica != null ? replica : set.listVoters().getFirst();
  }

  /** Returns the shard that has {@code address} now or in the settings, or -1. */
  public int findShard(Address address) {
    return state.shardsByAddress.getOrDefault(address, -1);
  }

  public @Nullable Announcement findAnnouncement(int shard) {
    return state.announcements.get(shard);
  }

  public List<Announcement> listAnnouncements() {
    return List.copyOf(state.announcements.values());
  }

  /** Records another node's announcement, unless it is older or concerns the published shard. */
  public synchronized void addAnnouncement(Announcement announcement) {
    int shard = announcement.set.shard();
    Announcement known = findAnnouncement(shard);
    recordRevision(announcement.getRevision());
    if (shard < configuredSets.size()
        && shard != ownShard
        && (known == null || announcement.getRevision().supersedes(known.getRevision()))) {
      putAnnouncement(announcement);
    }
  }

  /**
   * Records the announcement in the hello of one of its own origins. A restored or adopted history
   * can outrank the former one only once it serves, for which it needs this node's answer. Until
   * then it is a candidate, whose addresses are admitted but get no requests.
   */
  public synchronized void addIntroduction(Announcement announcement) {
    addAnnouncement(announcement);
    ReplicaSet set = announcement.set;
    if (set.shard() < configuredSets.size()
        && set.shard() != ownShard
        && HistoryIds.isAdoptedOrRestored(set.historyId())
        && state.sets.get(set.shard()).historyId() != set.historyId()) {
      Map<Integer, ReplicaSet> candidates = new TreeMap<>(state.candidates);
      candidates.put(set.shard(), set);
      state = createState(state.changeCount, state.announcements, candidates);
    }
  }

  /** Records that another node knows {@code revision}. */
  public synchronized void recordRevision(Revision revision) {
    if (revision.shard == ownShard && revision.historyId == ownHistoryId) {
      highestOwnVersion = Math.max(highestOwnVersion, revision.version);
    }
  }

  /** Returns the highest version of the published history that another node has named, or 0. */
  public long getHighestOwnVersion() {
    return highestOwnVersion;
  }

  /**
   * Makes {@code set}, from this origin's own store, the only source for its shard. Only the first
   * replicas of an initialized shard are in every node's settings, and need no announcement.
   */
  public synchronized void publishOwnSet(ReplicaSet set, long minGeneration) {
    Announcement known = findAnnouncement(set.shard());
    if (ownShard >= 0
        && known != null
        && known.set.historyId() == set.historyId()
        && known.set.version() > set.version()) {
      // Another thread has published a later version since the caller read this one.
      return;
    }
    ownShard = set.shard();
    ownHistoryId = set.historyId();
    var announcement =
        new Announcement(Math.max(minGeneration, known == null ? 0 : known.generation), set);
    boolean isNeeded =
        known != null
            || minGeneration > 0
            || set.version() > 1
            || HistoryIds.isAdoptedOrRestored(set.historyId())
            || !set.hasMembersOf(configuredSets.get(ownShard));
    if (isNeeded && !announcement.equals(known)) {
      putAnnouncement(announcement);
    }
  }

  private void putAnnouncement(Announcement announcement) {
    Map<Integer, Announcement> announcements = new TreeMap<>(state.announcements);
    announcements.put(announcement.set.shard(), announcement);
    Map<Integer, ReplicaSet> candidates = new TreeMap<>(state.candidates);
    candidates.values().removeIf(set -> set.historyId() == announcement.set.historyId());
    state = createState(state.changeCount + 1, announcements, candidates);
  }

  private State createState(
      long changeCount,
      Map<Integer, Announcement> announcements,
      Map<Integer, ReplicaSet> candidates) {
    List<ReplicaSet> sets = new ArrayList<>(configuredSets);
    announcements.forEach((shard, announcement) -> sets.set(shard, announcement.set));
    Map<Address, Integer> shardsByAddress = new HashMap<>();
    Stream.of(
            candidates.values().stream(),
            configuredSets.stream(),
            announcements.values().stream().map(Announcement::set))
        .flatMap(Function.identity())
        .forEach(
            set ->
                set.listAddresses().forEach(address -> shardsByAddress.put(address, set.shard())));
    return new State(
        changeCount,
        announcements,
        candidates,
        List.copyOf(sets),
        sets.stream().map(ReplicaSet::listAddresses).toList(),
        shardsByAddress);
  }

  /** Leaves room for the increment by a running shard. */
  private static long decodeGeneration(WireReader reader) {
    return reader.readVarLong(Long.MAX_VALUE / 2);
  }
}
