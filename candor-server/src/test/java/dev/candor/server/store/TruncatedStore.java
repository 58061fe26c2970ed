package dev.candor.server.store;

import dev.candor.core.fill.Value;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreKeys;
import dev.candor.core.wire.WireWriter;
import java.nio.charset.StandardCharsets;

/** The records of {@code /rows/*} after its truncation at tick 20, and before any sweep. */
public final class TruncatedStore {
  public static final String TRUNCATED_MARKER_KEY = "/rows/3";

  /** Compression leaves both bodies unchanged. */
  static final String TRUNCATED_BODY = "q7Zx1Kp9Vb3Ln5Tw";

  static final String LIVE_BODY = "h2Ys8Dm4Gc6Jf0Ra";

  private TruncatedStore() {}

  /** Returns the truncated {@code /rows/1} and {@code /rows/3}, and the later {@code /rows/2}. */
  public static Mutations createMutations() {
    Mutations mutations = new Mutations();
    WireWriter rules = new WireWriter();
    rules.writeVarLong(1);
    rules.writeString("/rows/*");
    rules.writeVarLong(20);
    rules.writeBoolean(true);
    rules.writeString("its rows are being deleted, up to tick 20");
    mutations.put(new byte[] {'w'}, rules);
    putRow(mutations, 1, 10, "", TRUNCATED_BODY);
    putRow(mutations, 2, 30, "", LIVE_BODY);
    putRow(
        mutations,
        3,
        10,
        Value.WITHHELD_CONTENT_TYPE,
        "it is misplaced in the database of shard 1");
    return mutations;
  }

  private static void putRow(
      Mutations mutations, int rowId, long tick, String contentType, String body) {
    WireWriter record = new WireWriter();
    record.writeVarLong((long) StoreKeys.FIRST_KEY_ID + rowId);
    record.writeVarLong(tick);
    record.writeVarLong(0);
    record.writeString(contentType);
    record.writeRawString(body);
    mutations.put(("v/rows/" + rowId).getBytes(StandardCharsets.UTF_8), record);
  }
}
