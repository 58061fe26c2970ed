package dev.candor.core.origin;

import dev.candor.core.node.Address;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.Map;

/** Identifies the intent of an unsafe request. Its record in the store holds its timeout. */
record IntentKey(Address edge, long requestId, String purgeKey) {
  private static final int OVERHEAD_BYTES = 384;

  /** Returns the timeout in milliseconds of each stored intent. */
  static Map<IntentKey, Integer> loadTimeouts(StoreView view) {
    Map<IntentKey, Integer> timeouts = new LinkedHashMap<>();
    view.scan(
        StoreKeys.forIntent(new byte[0]),
        StoreKeys.forEndOfIntents(),
        (key, value) -> {
          WireReader reader = new WireReader(key, 1, key.length - 1);
          timeouts.put(
              new IntentKey(Address.decode(reader), reader.readLong(), reader.readString()),
              new WireReader(value).readVarInt(Integer.MAX_VALUE));
        });
    return timeouts;
  }

  Mutations createPut(int timeoutMillis) {
    WireWriter value = new WireWriter();
    value.writeVarLong(timeoutMillis);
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
    return OVERHEAD_BYTES + purgeKey.length();
  }

  private byte[] toStoreKey() {
    WireWriter writer = new WireWriter();
    edge.encode(writer);
    writer.writeLong(requestId);
    writer.writeString(purgeKey);
    return StoreKeys.forIntent(writer.toByteArray());
  }
}
