package dev.candor.core.origin;

import dev.candor.core.causal.ColdStart;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts the core's records of store formats 2 and 3. Its commits must precede a leader's first
 * epoch (journal/store-migration.md).
 */
public final class RecordMigration {
  static final int TAG_DELETES_PER_COMMIT = 65_536;

  private RecordMigration() {}

  /** Scans nothing, since a scan would sort the store's unflushed keys at each election. */
  public static boolean isDue(StoreView view) {
    return view.get(StoreKeys.forDeletedTagRecords()) == null || convertChain(view) != null;
  }

  /** Adds one commit's part of the migration to {@code mutations}. */
  public static void addStep(StoreView view, Mutations mutations) {
    byte[] chain = convertChain(view);
    if (chain != null) {
      mutations.put(StoreKeys.forEpochChain(), chain);
    }
    if (view.get(StoreKeys.forDeletedTagRecords()) == null) {
      deleteTagRecords(view, mutations);
    }
  }

  /**
   * Decodes a chain of any format. It ends before the inherited ticks in format 2, and before the
   * cold starts in format 3; each of its epochs may then have been a cold start.
   */
  static EpochChain decodeChain(byte[] encoded) {
    WireReader reader = new WireReader(encoded);
    long incarnation = reader.readVarLong();
    List<EpochChain.Link> links = new ArrayList<>(reader.readList(EpochChain.Link::decodeStart));
    if (reader.getRemainingBytes() > 0) {
      links.replaceAll(
          link ->
              new EpochChain.Link(
                  link.epoch(),
                  link.startTick(),
                  link.startWriteCount(),
                  link.startTick() - reader.readVarLong(link.startTick())));
    }
    if (reader.getRemainingBytes() > 0) {
      return EpochChain.decode(new WireReader(encoded));
    }
    return new EpochChain(
        incarnation,
        links,
        links.stream()
            .map(link -> new ColdStart(ColdStart.NO_TAG, link.startTick(), link.inheritedTick()))
            .toList());
  }

  /** Returns the stored chain in the current encoding; null if it has that, or is absent. */
  private static byte @Nullable [] convertChain(StoreView view) {
    byte[] stored = view.get(StoreKeys.forEpochChain());
    if (stored == null) {
      return null;
    }
    WireWriter writer = new WireWriter();
    decodeChain(stored).encode(writer);
    byte[] converted = writer.toByteArray();
    return Arrays.equals(converted, stored) ? null : converted;
  }

  /** Format 2 kept a record, with a key ID, for each purged tag. */
  private static void deleteTagRecords(StoreView view, Mutations mutations) {
    ShardMetadata metadata = ShardMetadata.load(view);
    KeyIds keyIds = new KeyIds(view, metadata, mutations, 0);
    int[] deleteCount = {0};
    view.scanWhile(
        StoreKeys.forRecord(PurgeKeys.forTag("")),
        StoreKeys.forRecord(PurgeKeys.forTag(String.valueOf(Character.MAX_VALUE))),
        (recordKey, encoded) -> {
          mutations.delete(recordKey);
          keyIds.freeId(KeyRecord.decodeKeyId(new WireReader(encoded)));
          return ++deleteCount[0] < TAG_DELETES_PER_COMMIT;
        });
    if (deleteCount[0] > 0) {
      var _ = keyIds.finish();
      metadata.save(mutations);
    }
    if (deleteCount[0] < TAG_DELETES_PER_COMMIT) {
      mutations.put(StoreKeys.forDeletedTagRecords(), new byte[0]);
    }
  }
}
