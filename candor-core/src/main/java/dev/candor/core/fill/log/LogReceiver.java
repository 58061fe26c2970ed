package dev.candor.core.fill.log;

import dev.candor.core.fill.LogMessage;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Rebuilds the records of one log from its segments, in any order and each once. */
public final class LogReceiver {
  private final long logId;

  /** The segments beyond the cursor, and those before it that a parity group may include. */
  private final Long2ObjectHashMap<byte[]> payloads = new Long2ObjectHashMap<>();

  /** The fragments of incomplete records, by the index of each record's first segment. */
  private final Long2ObjectHashMap<TreeMap<Integer, byte[]>> fragments = new Long2ObjectHashMap<>();

  /** The parity of incomplete groups, by first index. It may have overtaken their segments. */
  private final TreeMap<Long, LogMessage.Segment> parities = new TreeMap<>();

  private long cursor;

  public LogReceiver(long logId) {
    this.logId = logId;
  }

  public long getLogId() {
    return logId;
  }

  /** Returns the number of segments before the first gap. */
  public long getCursor() {
    return cursor;
  }

  /** Returns the segments received beyond the cursor, relative to it. */
  public BitSet getReceivedOffsets() {
    BitSet offsets = new BitSet();
    payloads.forEachLong(
        (index, _) -> {
          if (index > cursor) {
            offsets.set((int) (index - cursor));
          }
        });
    return offsets;
  }

  /**
   * Returns the records that {@code segment} completes.
   *
   * @throws MalformedMessageException if the segment's payload is invalid
   */
  public List<LogRecord> addSegment(LogMessage.Segment segment) {
    if (segment.logId() != logId) {
      return List.of();
    }
    List<LogRecord> records = new ArrayList<>(2);
    if (segment.parityCount() == 0) {
      records.addAll(addPayload(segment.shard(), segment.index(), segment.payload()));
    } else if (segment.index() + segment.parityCount() > cursor
        && segment.index() < cursor + LogSender.WINDOW_SIZE) {
      parities.put(segment.index(), segment);
    }
    Map.Entry<Long, LogMessage.Segment> group = parities.floorEntry(segment.index());
    if (group != null) {
      records.addAll(restoreSegment(group.getValue()));
      parities.headMap(cursor - LogMessage.Segment.MAX_PARITY_COUNT).clear();
    }
    return records;
  }

  /** Returns the records that {@code segment}, a parity, completes if its group lacks only one. */
  private List<LogRecord> restoreSegment(LogMessage.Segment segment) {
    if (segment.index() + segment.parityCount() <= cursor) {
      return List.of();
    }
    List<byte[]> known = new ArrayList<>(List.of(segment.payload()));
    long missingIndex = 0;
    for (long index = segment.index(); index < segment.index() + segment.parityCount(); index++) {
      byte[] payload = payloads.get(index);
      if (payload == null) {
        missingIndex = index;
      } else {
        known.add(payload);
      }
    }
    return known.size() == segment.parityCount()
        ? addPayload(segment.shard(), missingIndex, LogSender.computeParity(known))
        : List.of();
  }

  private List<LogRecord> addPayload(int shard, long index, byte[] payload) {
    if (index < cursor || index >= cursor + LogSender.WINDOW_SIZE || payloads.containsKey(index)) {
      return List.of();
    }
    payloads.put(index, payload);
    while (payloads.containsKey(cursor)) {
      payloads.remove(cursor++ - LogMessage.Segment.MAX_PARITY_COUNT);
    }
    List<LogRecord> records = new ArrayList<>(2);
    WireReader reader = new WireReader(payload);
    // A payload that parity has restored is padded with zeros.
    while (reader.getRemainingBytes() > 0
        && payload[payload.length - reader.getRemainingBytes()] != 0) {
      LogRecord record = addFragment(shard, index, reader);
      if (record != null) {
        records.add(record);
      }
    }
    return records;
  }

  private @Nullable LogRecord addFragment(int shard, long index, WireReader reader) {
    int fragmentCount = reader.readVarInt(LogSender.WINDOW_SIZE);
    int fragmentIndex = reader.readVarInt(fragmentCount - 1);
    int length = reader.readVarInt(reader.getRemainingBytes());
    if (fragmentCount == 1) {
      return LogRecord.decode(shard, reader.readSlice(length));
    }
    TreeMap<Integer, byte[]> parts =
        fragments.computeIfAbsent(index - fragmentIndex, _ -> new TreeMap<>());
    parts.put(fragmentIndex, reader.readRawBytes(length));
    if (parts.size() < fragmentCount) {
      return null;
    }
    fragments.remove(index - fragmentIndex);
    WireWriter record = new WireWriter(fragmentCount * LogSender.MAX_FRAGMENT_BYTES);
    parts.values().forEach(part -> record.writeRawBytes(part, 0, part.length));
    return LogRecord.decode(shard, new WireReader(record.getBuffer(), 0, record.size()));
  }
}
