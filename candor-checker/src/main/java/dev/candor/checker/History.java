package dev.candor.checker;

import dev.candor.client.Version;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/**
 * A history in memory. Reads are stored in columns, about 55 bytes for a read of one key, and are
 * addressed by row: {@code read} indexes the read columns and {@code input} the input columns.
 */
final class History {
  static final int UNKNOWN_SHARD = -1;

  /** The part of a write that concerns one key. */
  record KeyWrite(
      int keyId,
      long invokedNanos,
      long completedNanos,
      Write.Outcome outcome,
      long version,
      long bodyHash,
      List<Version> after) {}

  /** A value that was served with the index 0. */
  private record UntaggedValue(int keyId, Version version, long timeNanos) {}

  final IntPredicate isOwnShard;
  final NameTable keys = new NameTable();
  final NameTable nodeNames = new NameTable();
  final Map<String, Node> nodes = new LinkedHashMap<>();
  final List<KeyWrite> writes = new ArrayList<>();
  final List<Transaction> transactions = new ArrayList<>();

  /** The reads that {@link ListingExpander} adds once all writes are known. */
  final List<Read> listingReads = new ArrayList<>();

  /** The keys that no {@link Write} explains: collections, and the rows of transactions. */
  final BitSet derivedKeyIds = new BitSet();

  /** The inputs that are 404s by omission from a collection, and have its version. */
  final BitSet unlistedInputs = new BitSet();

  final List<Fault> faults = new ArrayList<>();
  final List<Fill> fills = new ArrayList<>();
  final Set<Preload> preloads = new LinkedHashSet<>();
  final Set<Exclusion.Cause> excludedCauses = EnumSet.noneOf(Exclusion.Cause.class);

  final IntArrayList readNodes = new IntArrayList();
  final LongArrayList readInvocations = new LongArrayList();
  final LongArrayList readCompletions = new LongArrayList();
  final List<Read.Outcome> readOutcomes = new ArrayList<>();
  final List<List<Version>> readDependencies = new ArrayList<>();
  private final IntArrayList readInputEnds = new IntArrayList();

  final IntArrayList inputReads = new IntArrayList();
  final IntArrayList inputKeys = new IntArrayList();
  final LongArrayList inputVersions = new LongArrayList();
  final LongArrayList inputHashes = new LongArrayList();

  private final IntArrayList keyShards = new IntArrayList();
  private final Long2LongHashMap firstIndexesByShardAndTick = new Long2LongHashMap(-1);
  private final Set<Long> ticksWithTwoTags = new HashSet<>();
  private final List<UntaggedValue> untaggedValues = new ArrayList<>();
  private final Findings findings;
  private long writeCount;
  private int shardCount;

  History(Findings findings, IntPredicate isOwnShard) {
    this.isOwnShard = isOwnShard;
    this.findings = findings;
  }

  void addEvent(Event event) {
    switch (event) {
      case Read read when hasListing(read) -> listingReads.add(read);
      case Read read -> addRead(read);
      case Transaction transaction -> addTransaction(transaction);
      case Write write -> addWrite(write);
      case Node node -> nodes.put(node.name(), node);
      case Fault fault -> faults.add(fault);
      case Fill fill -> fills.add(fill);
      case Preload preload -> preloads.add(preload);
      case Exclusion exclusion -> excludedCauses.add(exclusion.cause());
    }
  }

  int getReadCount() {
    return readNodes.size();
  }

  long getWriteCount() {
    return writeCount;
  }

  /** Returns one more than the highest shard of any version. */
  int getShardCount() {
    return shardCount;
  }

  /** Returns the shard that the key's versions name, or {@link #UNKNOWN_SHARD}. */
  int getKeyShard(int keyId) {
    return keyShards.getInt(keyId);
  }

  int getInputShard(int input) {
    return getKeyShard(inputKeys.getInt(input));
  }

  int getInputStart(int read) {
    return read == 0 ? 0 : readInputEnds.getInt(read - 1);
  }

  int getInputEnd(int read) {
    return readInputEnds.getInt(read);
  }

  boolean isServed(int read) {
    return readOutcomes.get(read) == Read.Outcome.SERVED;
  }

  /** Returns whether the node is declared as an origin. An undeclared node is an edge. */
  boolean isOrigin(int nodeId) {
    Node node = nodes.get(nodeNames.getName(nodeId));
    return node != null && node.shard() != null;
  }

  String describeInput(int input) {
    int read = inputReads.getInt(input);
    int inputCount = getInputEnd(read) - getInputStart(read);
    String result =
        isServed(read)
            ? (inputHashes.getLong(input) == Item.ABSENT ? "returned 404 at " : "returned ")
                + PackedVersions.unpack(getInputShard(input), inputVersions.getLong(input))
            : readOutcomes.get(read) == Read.Outcome.REFUSED ? "was refused" : "failed";
    return "read of %s%s at %s from %s to %s %s"
        .formatted(
            keys.getName(inputKeys.getInt(input)),
            inputCount > 1 ? " (one of " + inputCount + " inputs)" : "",
            nodeNames.getName(readNodes.getInt(read)),
            Findings.formatTime(readInvocations.getLong(read)),
            Findings.formatTime(readCompletions.getLong(read)),
            result);
  }

  private static boolean hasListing(Read read) {
    return read.outcome() == Read.Outcome.SERVED
        && read.items().stream().anyMatch(item -> item.listing() != null);
  }

  private void addTransaction(Transaction transaction) {
    writeCount++;
    transactions.add(transaction);
    transaction
        .items()
        .forEach(item -> derivedKeyIds.set(internKey(item, transaction.invokedNanos())));
  }

  void addRead(Read read) {
    boolean isServed = read.outcome() == Read.Outcome.SERVED;
    for (Item item : read.items()) {
      inputReads.addInt(getReadCount());
      int keyId = internKey(item, read.invokedNanos());
      Version version = item.version();
      if (isServed && version != null && version.index() == 0 && item.bodyHash() != Item.ABSENT) {
        untaggedValues.add(new UntaggedValue(keyId, version, read.invokedNanos()));
      }
      inputKeys.addInt(keyId);
      inputVersions.addLong(PackedVersions.pack(isServed ? version : null));
      inputHashes.addLong(item.bodyHash());
    }
    readInputEnds.addInt(inputKeys.size());
    readNodes.addInt(nodeNames.internName(read.node()));
    readInvocations.addLong(read.invokedNanos());
    readCompletions.addLong(read.completedNanos());
    readOutcomes.add(read.outcome());
    readDependencies.add(copyDependencies(isServed ? read.after() : List.of()));
    readDependencies.getLast().forEach(version -> checkTag(version, read.invokedNanos()));
  }

  /** Checks the tags of values that only a write explains. Needs all {@link #derivedKeyIds}. */
  void checkUntaggedValues() {
    untaggedValues.stream()
        .filter(value -> !derivedKeyIds.get(value.keyId))
        .forEach(value -> checkWrittenTag(value.version, value.timeNanos));
  }

  private void addWrite(Write write) {
    writeCount++;
    List<Version> after =
        copyDependencies(write.outcome() == Write.Outcome.REJECTED ? List.of() : write.after());
    if (write.outcome() == Write.Outcome.ACKNOWLEDGED) {
      after.forEach(version -> checkTag(version, write.invokedNanos()));
      for (Item item : write.items()) {
        if (item.version() != null && item.version().index() == 0) {
          checkWrittenTag(item.version(), write.invokedNanos());
        }
      }
    }
    Set<String> writtenKeys = new HashSet<>();
    // The last line of a batch that names a key determines its body.
    for (Item item : write.items().reversed()) {
      if (write.items().size() == 1 || writtenKeys.add(item.key())) {
        writes.add(
            new KeyWrite(
                internKey(item, write.invokedNanos()),
                write.invokedNanos(),
                write.completedNanos(),
                write.outcome(),
                PackedVersions.pack(item.version()),
                item.bodyHash(),
                after));
      }
    }
  }

  private List<Version> copyDependencies(List<Version> versions) {
    versions.forEach(this::registerShard);
    return List.copyOf(versions);
  }

  private void registerShard(Version version) {
    PackedVersions.pack(version);
    shardCount = Math.max(shardCount, version.shard() + 1);
  }

  int internKey(Item item, long timeNanos) {
    int keyId = keys.internName(item.key());
    if (keyId == keyShards.size()) {
      keyShards.addInt(UNKNOWN_SHARD);
    }
    Version version = item.version();
    int knownShard = keyShards.getInt(keyId);
    if (version != null && knownShard == UNKNOWN_SHARD) {
      registerShard(version);
      keyShards.setInt(keyId, version.shard());
    } else if (version != null && knownShard != version.shard()) {
      findings.addCase(
          Promise.INTEGRITY,
          false,
          timeNanos,
          () -> "key %s of shard %d has version %s".formatted(item.key(), knownShard, version));
    }
    if (version != null) {
      checkTag(version, timeNanos);
    }
    return keyId;
  }

  /**
   * Checks the part of the index that {@link PackedVersions} omits, which a tick's writes share.
   */
  private void checkTag(Version version, long timeNanos) {
    // No write created these. A table copy or a new collection gives its keys the index 0.
    if (version.index() > 0 && version.index() < Version.WHOLE_TICK_INDEX) {
      checkWrittenTag(version, timeNanos);
    }
  }

  private void checkWrittenTag(Version version, long timeNanos) {
    long firstIndex = version.index() - version.index() % Version.MAX_WRITES_PER_TICK;
    long shardAndTick = version.tick() * (PackedVersions.MAX_SHARD + 1) + version.shard();
    long knownIndex = firstIndexesByShardAndTick.get(shardAndTick);
    if (knownIndex < 0) {
      firstIndexesByShardAndTick.put(shardAndTick, firstIndex);
    } else if (knownIndex != firstIndex && ticksWithTwoTags.add(shardAndTick)) {
      findings.addCase(
          Promise.INTEGRITY,
          false,
          timeNanos,
          () ->
              "version %s was served or accepted, but the indexes of that tick also begin at %d"
                  .formatted(version, knownIndex));
    }
  }
}
