package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The versions of the tags and paths that share one absent-key ID, in a bounded size.
 *
 * <p>The most recently purged keys have their exact versions. Every other key has the newest
 * version that was dropped, which is at least that of its own last purge. That version is old by
 * then, so it supersedes only the pages that nobody has read since.
 */
final class PurgeBucket {
  static final int MAX_PURGE_COUNT = 16;

  /** Keys with equal hashes share a version, which only purges more. */
  private record Purge(int keyHash, long tick, long index) {
    static Purge decode(WireReader reader) {
      return new Purge(reader.readInt(), reader.readVarLong(), reader.readVarLong());
    }

    void encode(WireWriter writer) {
      writer.writeInt(keyHash);
      writer.writeVarLong(tick);
      writer.writeVarLong(index);
    }
  }

  private final int absentId;
  private final List<Purge> purges = new ArrayList<>();
  private Purge lastDropped = new Purge(0, 0, 0);

  PurgeBucket(StoreView view, int absentId) {
    this.absentId = absentId;
    byte[] encoded = view.get(StoreKeys.forPurgeBucket(absentId));
    if (encoded != null) {
      WireReader reader = new WireReader(encoded);
      lastDropped = Purge.decode(reader);
      purges.addAll(reader.readList(Purge::decode));
    }
  }

  KeyRecord getRecord(String key) {
    int keyHash = computeHash(key);
    Purge last =
        purges.stream().filter(purge -> purge.keyHash == keyHash).findAny().orElse(lastDropped);
    return new KeyRecord(absentId, last.tick, last.index);
  }

  void addPurge(String key, Version version) {
    int keyHash = computeHash(key);
    purges.removeIf(purge -> purge.keyHash == keyHash);
    if (purges.size() == MAX_PURGE_COUNT) {
      lastDropped = purges.removeFirst();
    }
    purges.add(new Purge(keyHash, version.tick(), version.index()));
  }

  void save(Mutations mutations) {
    WireWriter writer = new WireWriter();
    lastDropped.encode(writer);
    writer.writeList(purges, Purge::encode);
    mutations.put(StoreKeys.forPurgeBucket(absentId), writer);
  }

  /** The low bits of the hash select the bucket. */
  private static int computeHash(String key) {
    return (int) (StoreKeys.computeHash(StoreKeys.forRecord(key)) >>> Integer.SIZE);
  }
}
