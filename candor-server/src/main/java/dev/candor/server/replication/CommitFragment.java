package dev.candor.server.replication;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.util.Native;
import dev.candor.core.node.ReplicaSet;
import dev.candor.core.origin.Mutations;
import dev.candor.core.wire.WireReader;
import dev.candor.server.store.DataDirectory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * One log entry: part of the encoded {@link Mutations} of a commit. Ratis limits the size of an
 * entry, so a large commit takes several, and is applied with the last.
 *
 * @param term the term whose state the commit was built on
 * @param data a range of an array; its position must not be changed
 */
record CommitFragment(
    long term,
    boolean isFirst,
    boolean isLast,
    boolean changesKeys,
    int mutationCount,
    ByteBuffer data) {
  static final int MAX_DATA_BYTES = 2 << 20;
  private static final int HEADER_BYTES = Long.BYTES + 2 + Integer.BYTES;
  private static final int FIRST_FLAG = 1;
  private static final int COMPRESSED_FLAG = 2;
  private static final int CHANGES_KEYS_FLAG = 4;

  /** Less data would save only a packet or two; see journal/origin-write-path.md. */
  private static final int MIN_COMPRESSED_BYTES = 16 << 10;

  /** The {@code mutationCount} of an entry whose data is a {@link ReplicaSet}. */
  private static final int REPLICA_SET_COUNT = -1;

  /** Returns an entry that may come between the fragments of a commit. */
  static CommitFragment fromReplicaSet(ReplicaSet set) {
    return new CommitFragment(
        set.term(), true, true, true, REPLICA_SET_COUNT, ByteBuffer.wrap(set.toByteArray()));
  }

  /** Returns the set that this entry holds in place of mutations, or null. */
  @Nullable ReplicaSet findReplicaSet() {
    return mutationCount == REPLICA_SET_COUNT
        ? ReplicaSet.decode(new WireReader(data.array(), getDataOffset(), data.remaining()))
        : null;
  }

  /** Loads Zstandard's native library through {@code directory}, since /tmp may be noexec. */
  static void loadLibrary(DataDirectory directory) {
    Native.load(directory.getRoot().toFile());
    // The first call links its functions, which would delay a commit by over 100 ms.
    var _ = Zstd.decompress(Zstd.compress(new byte[1], 1));
  }

  static List<CommitFragment> split(long term, Mutations mutations) {
    ByteBuffer data = mutations.getEncoded();
    List<CommitFragment> fragments = new ArrayList<>();
    for (int start = 0; start < data.remaining(); start += MAX_DATA_BYTES) {
      int end = Math.min(data.remaining(), start + MAX_DATA_BYTES);
      fragments.add(
          new CommitFragment(
              term,
              start == 0,
              end == data.remaining(),
              mutations.changesKeys(),
              mutations.getCount(),
              data.slice(start, end - start)));
    }
    return fragments;
  }

  /**
   * Returns null for Ratis's own entries, and for a fragment that was appended in a later term than
   * it was built in, since another leader may have written in between.
   */
  static @Nullable CommitFragment decode(LogEntryProto entry) {
    if (!entry.hasStateMachineLogEntry()) {
      return null;
    }
    ByteString encoded = entry.getStateMachineLogEntry().getLogData();
    ByteBuffer header = encoded.substring(0, HEADER_BYTES).asReadOnlyByteBuffer();
    long term = header.getLong();
    if (term != entry.getTerm()) {
      return null;
    }
    int flags = header.get();
    byte[] body = encoded.substring(HEADER_BYTES).toByteArray();
    ByteBuffer data =
        ByteBuffer.wrap((flags & COMPRESSED_FLAG) == 0 ? body : Zstd.decompress(body));
    return new CommitFragment(
        term,
        (flags & FIRST_FLAG) != 0,
        header.get() == 1,
        (flags & CHANGES_KEYS_FLAG) != 0,
        header.getInt(),
        data);
  }

  /** Returns {@link Mutations#changesKeys} of an entry's commit, without decoding its data. */
  static boolean changesKeys(LogEntryProto entry) {
    ByteString encoded = entry.getStateMachineLogEntry().getLogData();
    return encoded.size() >= HEADER_BYTES && (encoded.byteAt(Long.BYTES) & CHANGES_KEYS_FLAG) != 0;
  }

  ByteString encode() {
    boolean isCompressed = data.remaining() >= MIN_COMPRESSED_BYTES;
    int maxBodyBytes = isCompressed ? (int) Zstd.compressBound(data.remaining()) : data.remaining();
    ByteBuffer encoded =
        ByteBuffer.allocate(HEADER_BYTES + maxBodyBytes)
            .putLong(term)
            .put(
                (byte)
                    ((isFirst ? FIRST_FLAG : 0)
                        | (isCompressed ? COMPRESSED_FLAG : 0)
                        | (changesKeys ? CHANGES_KEYS_FLAG : 0)))
            .put((byte) (isLast ? 1 : 0))
            .putInt(mutationCount);
    if (!isCompressed) {
      return UnsafeByteOperations.unsafeWrap(encoded.put(data.duplicate()).array());
    }
    long bodyBytes =
        Zstd.compressByteArray(
            encoded.array(),
            HEADER_BYTES,
            maxBodyBytes,
            data.array(),
            getDataOffset(),
            data.remaining(),
            1);
    // The log's cache counts only an entry's length, so the unused part of the array must not stay.
    return ByteString.copyFrom(encoded.array(), 0, HEADER_BYTES + (int) bodyBytes);
  }

  /** Returns the data of consecutive fragments, which is a copy unless there is only one. */
  static ByteBuffer joinData(List<CommitFragment> fragments) {
    if (fragments.size() == 1) {
      return fragments.getFirst().data;
    }
    ByteBuffer joined =
        ByteBuffer.allocate(fragments.stream().mapToInt(part -> part.data.remaining()).sum());
    fragments.forEach(part -> joined.put(part.data.duplicate()));
    return joined.flip();
  }

  private int getDataOffset() {
    return data.arrayOffset() + data.position();
  }
}
