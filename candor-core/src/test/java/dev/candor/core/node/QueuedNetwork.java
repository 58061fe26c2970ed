package dev.candor.core.node;

import dev.candor.core.WireCopies;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** A network that encodes each message, and delivers it in order when the test says so. */
public final class QueuedNetwork {
  /** A message in transit. */
  public record Envelope(Peer sender, Address destination, Message message) {}

  private final ArrayDeque<Envelope> envelopes = new ArrayDeque<>();

  public final Set<Address> acknowledgingAddresses = new HashSet<>();
  public final Set<Address> refusingAddresses = new HashSet<>();

  public Network connect(Peer sender) {
    return new Network() {
      @Override
      public boolean isAcknowledging(Address destination) {
        return acknowledgingAddresses.contains(destination);
      }

      @Override
      public boolean isRefusing(Address destination) {
        return refusingAddresses.contains(destination);
      }

      @Override
      public void send(Address destination, Message message) {
        envelopes.add(new Envelope(sender, destination, WireCopies.copyMessage(message)));
      }

      @Override
      public boolean isWritable(Address destination, Lane lane) {
        return true;
      }
    };
  }

  /** Removes and returns the messages in transit that match {@code condition}. */
  public List<Envelope> takeMessages(Predicate<Envelope> condition) {
    List<Envelope> taken = new ArrayList<>();
    for (int remaining = envelopes.size(); remaining > 0; remaining--) {
      Envelope envelope = envelopes.removeFirst();
      (condition.test(envelope) ? taken : envelopes).add(envelope);
    }
    return taken;
  }
}
