package dev.candor.core.origin;

import dev.candor.core.lease.Stamps;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** What a leader knows of one unsafe request. A new one is due for its purge. */
final class IntentState {
  /** The time that a due purge has to be found and committed before it holds back the stamps. */
  private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  long purgeNanos = Stamps.NONE;
  long deadlineNanos = Stamps.NONE;

  /** The timeout in the intent's record, or 0 if it may have none. */
  int storedTimeoutMillis;

  /** The purge keys that the response named besides the path; empty until it has arrived. */
  List<String> responseKeys = List.of();

  /** Whether the {@link #responseKeys} of other shards have entered the {@link PurgeOutbox}. */
  boolean isTakenOver;

  /** Reads a record: the timeout, and the response's keys if there are any. */
  static IntentState decode(WireReader reader) {
    IntentState state = new IntentState();
    state.storedTimeoutMillis = reader.readVarInt(Integer.MAX_VALUE);
    if (reader.getRemainingBytes() > 0) {
      state.responseKeys = reader.readList(WireReader::readString);
    }
    return state;
  }

  void encode(WireWriter writer) {
    writer.writeVarLong(storedTimeoutMillis);
    if (!responseKeys.isEmpty()) {
      writer.writeList(responseKeys, (key, output) -> output.writeString(key));
    }
  }

  long getOverdueNanos() {
    return purgeNanos + OVERDUE_NANOS;
  }

  long computeResponseWeight() {
    return responseKeys.stream().mapToLong(IntentKey::computeWeight).sum();
  }
}
