package dev.candor.core.broadcast;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.TaggedField;
import dev.candor.core.wire.WireReader;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** Rebuilds fragmented pushes. An incomplete push is dropped, and repaired like any other gap. */
final class Reassembler {
  private static final int MAX_PUSHES = 256;
  private static final long MAX_BYTES = 16 << 20;
  private static final long TIMEOUT_NANOS = Stamps.LEASE_NANOS / 2;

  private record Key(Address sender, long bootId, long pushId) {}

  private static final class Transfer {
    final ErasureCode.Decoder decoder;
    long lastFragmentNanos;

    Transfer(int messageBytes) {
      decoder = new ErasureCode.Decoder(messageBytes);
    }
  }

  /** In access order. A complete transfer stays, so that its remaining parity is ignored. */
  private final LinkedHashMap<Key, Transfer> transfers = new LinkedHashMap<>(16, 0.75f, true);

  /** Returns the push that {@code fragment} completes, if any. */
  BroadcastMessage.@Nullable Push add(
      Peer sender, BroadcastMessage.Fragment fragment, long nowNanos) {
    Transfer transfer =
        transfers.computeIfAbsent(
            new Key(sender.address(), sender.bootId(), fragment.pushId()),
            key -> new Transfer(fragment.symbol().messageBytes()));
    transfer.lastFragmentNanos = nowNanos;
    if (transfers.size() > MAX_PUSHES) {
      transfers.pollFirstEntry();
    }
    byte[] bytes = transfer.decoder.add(fragment.symbol());
    if (bytes == null) {
      return null;
    }
    try {
      WireReader reader = new WireReader(bytes);
      BroadcastMessage message = BroadcastMessage.decode(reader);
      TaggedField.skipRemaining(reader);
      return message instanceof BroadcastMessage.Push push ? push : null;
    } catch (MalformedMessageException | IllegalArgumentException e) {
      // Datagrams have no connection to close: a malformed push counts as lost.
      return null;
    }
  }

  void expireTransfers(long nowNanos) {
    transfers.values().removeIf(transfer -> nowNanos - transfer.lastFragmentNanos > TIMEOUT_NANOS);
    while (getRetainedBytes() > MAX_BYTES) {
      transfers.pollFirstEntry();
    }
  }

  long getRetainedBytes() {
    return transfers.values().stream()
        .mapToLong(transfer -> transfer.decoder.getRetainedBytes())
        .sum();
  }
}
