package dev.candor.core.broadcast;

import dev.candor.core.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Erasure-codes the large pushes of one node, once for all subscribers that get the same push. */
final class Fragmenter {
  private BroadcastMessage.@Nullable Push lastPush;
  private List<BroadcastMessage.Fragment> lastFragments = List.of();
  private long lastPushId;

  /** Returns the datagrams of {@code push}, or none if it is too large for the erasure code. */
  List<BroadcastMessage.Fragment> split(BroadcastMessage.Push push, boolean includesParity) {
    if (!push.equals(lastPush)) {
      WireWriter writer = new WireWriter();
      push.encode(writer);
      if (writer.size() > ErasureCode.MAX_MESSAGE_BYTES) {
        return List.of();
      }
      lastPush = push;
      lastPushId++;
      lastFragments =
          ErasureCode.encode(writer.toByteArray()).stream()
              .map(symbol -> new BroadcastMessage.Fragment(push.trafficKind(), lastPushId, symbol))
              .toList();
    }
    return includesParity
        ? lastFragments
        : lastFragments.subList(
            0, ErasureCode.countFragments(lastFragments.getFirst().symbol().messageBytes()));
  }
}
