package dev.candor.core.origin;

import dev.candor.core.node.Address;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.Map;

/** Identifies the intent of an unsafe request. Its record holds an {@link IntentState}. */
record IntentKey(Address edge, long requestId, String purgeKey) {
  private static final int OVERHEAD_BYTES = 384;

  static Map<IntentKey, IntentState> loadIntents(StoreView view) {
    Map<IntentKey, IntentState> intents = new LinkedHashMap<>();
    view.scan(
        StoreKeys.forIntent(new byte[0]),
        StoreKeys.forEndOfIntents(),
        (key, value) -> {
          WireReader reader = new WireReader(key, 1, key.length - 1);
          intents.put(
              new IntentKey(Address.decode(reader), reader.readLong(), reader.readString()),
              IntentState.decode(new WireReader(value)));
        });
    return intents;
  }

  /** Returns the approximate heap size of the state that one pending purge needs. */
  static int computeWeight(String purgeKey) {
    return OVERHEAD_BYTES + purgeKey.length();
  }

  Mutations createPut(IntentState state) {
    WireWriter value = new WireWriter();
    state.encode(value);
    Mutations mutations = new Mutations();
    mutations.put(toStoreKey(), value);
    return mutations;
  }

  Mutations createDelete() {
    Mutations mutations = new Mutations();
    mutations.delete(toStoreKey());
    return mutations;
  }

  int getWeight() {
    return computeWeight(purgeKey);
  }

  private byte[] toStoreKey() {
    WireWriter writer = new WireWriter();
    edge.encode(writer);
    writer.writeLong(requestId);
    writer.writeString(purgeKey);
    return StoreKeys.forIntent(writer.toByteArray());
  }
}
