package dev.candor.core.broadcast;

import dev.candor.core.wire.Lane;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A systematic random linear code over GF(2). A message is cut into fragments, in groups of up to
 * 64. Each symbol is the XOR of the fragments of one group that its mask names: first each fragment
 * alone, then pseudo-random subsets. A group decodes from any symbols of full rank, and each symbol
 * beyond the number lost halves the probability that the rank falls short.
 */
public final class ErasureCode {
  static final int MAX_MESSAGE_BYTES = 4 << 20;

  private static final int MAX_FRAGMENT_BYTES = Lane.MAX_DATAGRAM_BYTES - 32;
  private static final int GROUP_SIZE = Long.SIZE;

  private ErasureCode() {}

  /** The XOR of the fragments {@code group * 64 + bit}, for each bit of {@code mask}. */
  public record Symbol(int messageBytes, int group, long mask, ByteBuffer payload) {
    public Symbol {
      int groupSize = countFragments(messageBytes, group);
      if (groupSize <= 0 || mask == 0 || Long.SIZE - Long.numberOfLeadingZeros(mask) > groupSize) {
        throw new IllegalArgumentException(
            "mask "
                + mask
                + " of group "
                + group
                + " is outside a message of "
                + messageBytes
                + " bytes");
      }
    }

    static Symbol decode(WireReader reader) {
      int messageBytes = reader.readVarInt(MAX_MESSAGE_BYTES);
      return new Symbol(
          messageBytes,
          reader.readVarInt(messageBytes),
          reader.readLong(),
          ByteBuffer.wrap(reader.readRawBytes(getFragmentBytes(messageBytes))));
    }

    void encode(WireWriter writer) {
      writer.writeVarLong(messageBytes);
      writer.writeVarLong(group);
      writer.writeLong(mask);
      writer.writeRawBytes(payload.array(), payload.arrayOffset(), payload.capacity());
    }
  }

  /** Rebuilds one message by Gaussian elimination, one symbol at a time. */
  static final class Decoder {
    private final int messageBytes;

    /** Row {@code i} is empty, or has the lowest mask bit {@code i % 64}. */
    private final long[] masks;

    private final byte[][] rows;
    private int rank;

    Decoder(int messageBytes) {
      this.messageBytes = messageBytes;
      masks = new long[countFragments(messageBytes)];
      rows = new byte[masks.length][0];
    }

    /** Returns the message if {@code symbol} completes it, and null before and after. */
    byte @Nullable [] add(Symbol symbol) {
      if (symbol.messageBytes() != messageBytes || rank == rows.length) {
        return null;
      }
      byte[] payload = new byte[symbol.payload().capacity()];
      symbol.payload().get(0, payload);
      for (long mask = symbol.mask(); mask != 0; ) {
        int row = symbol.group() * GROUP_SIZE + Long.numberOfTrailingZeros(mask);
        if (masks[row] == 0) {
          masks[row] = mask;
          rows[row] = payload;
          return ++rank == rows.length ? substituteBack() : null;
        }
        mask ^= masks[row];
        addInto(payload, rows[row]);
      }
      return null;
    }

    int getRetainedBytes() {
      return rank == rows.length ? 0 : rank * getFragmentBytes(messageBytes);
    }

    private byte[] substituteBack() {
      int fragmentBytes = getFragmentBytes(messageBytes);
      byte[] message = new byte[fragmentBytes * rows.length];
      for (int row = rows.length - 1; row >= 0; row--) {
        addInto(rows[row], rows, row / GROUP_SIZE, masks[row] & (masks[row] - 1));
        System.arraycopy(rows[row], 0, message, row * fragmentBytes, fragmentBytes);
      }
      Arrays.fill(rows, new byte[0]);
      return Arrays.copyOf(message, messageBytes);
    }
  }

  /** Returns the fragments of {@code message}, then parity that covers about 10% loss. */
  static List<Symbol> encode(byte[] message) {
    int fragmentBytes = getFragmentBytes(message.length);
    byte[][] fragments = new byte[countFragments(message.length)][0];
    byte[] padded = Arrays.copyOf(message, fragments.length * fragmentBytes);
    List<Symbol> symbols = new ArrayList<>();
    for (int index = 0; index < fragments.length; index++) {
      fragments[index] =
          Arrays.copyOfRange(padded, index * fragmentBytes, (index + 1) * fragmentBytes);
      symbols.add(
          new Symbol(
              message.length,
              index / GROUP_SIZE,
              1L << (index % GROUP_SIZE),
              ByteBuffer.wrap(fragments[index])));
    }
    SplittableRandom random = new SplittableRandom(message.length);
    for (int group = 0; group * GROUP_SIZE < fragments.length; group++) {
      int groupSize = countFragments(message.length, group);
      long fullMask = -1L >>> (Long.SIZE - groupSize);
      int parityCount = Math.min(groupSize, 5 + groupSize / 6);
      // The first parity symbol covers the whole group, so it repairs any single loss.
      Set<Long> masks = new LinkedHashSet<>(List.of(fullMask));
      while (masks.size() < parityCount) {
        long mask = random.nextLong() & fullMask;
        masks.add(mask == 0 ? fullMask : mask);
      }
      for (long mask : masks) {
        byte[] payload = new byte[fragmentBytes];
        addInto(payload, fragments, group, mask);
        symbols.add(new Symbol(message.length, group, mask, ByteBuffer.wrap(payload)));
      }
    }
    return symbols;
  }

  static int countFragments(int messageBytes) {
    return Math.ceilDiv(messageBytes, MAX_FRAGMENT_BYTES);
  }

  private static int countFragments(int messageBytes, int group) {
    return Math.min(GROUP_SIZE, countFragments(messageBytes) - group * GROUP_SIZE);
  }

  private static int getFragmentBytes(int messageBytes) {
    return Math.ceilDiv(messageBytes, Math.max(1, countFragments(messageBytes)));
  }

  private static void addInto(byte[] sum, byte[][] fragments, int group, long mask) {
    for (long bits = mask; bits != 0; bits &= bits - 1) {
      addInto(sum, fragments[group * GROUP_SIZE + Long.numberOfTrailingZeros(bits)]);
    }
  }

  private static void addInto(byte[] sum, byte[] addend) {
    for (int index = 0; index < sum.length; index++) {
      sum[index] ^= addend[index];
    }
  }
}
