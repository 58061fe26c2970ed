package dev.candor.server.transport;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Limits the TLS handshakes that an edge has started with other edges. The later those finish, the
 * fewer start. A dial enters once TCP has connected, so an unreachable peer takes no slot, and a
 * sweep frees every slot, so a paused peer holds one only briefly.
 *
 * @param <T> the type of a dial
 */
final class HandshakeQueue<T> {
  static final int MAX_ACTIVE_COUNT = 4;

  private final SequencedMap<T, Runnable> waitingStarters = new LinkedHashMap<>();
  private final Set<T> activeDials = new HashSet<>();

  /** Runs {@code starter} once a slot is free. */
  void addDial(T dial, Runnable starter) {
    waitingStarters.put(dial, starter);
    startHandshakes();
  }

  /** Gives {@code dial} the next slot, if it waits for one. */
  void prioritizeDial(T dial) {
    Runnable starter = waitingStarters.get(dial);
    if (starter != null) {
      waitingStarters.putFirst(dial, starter);
    }
  }

  /** Removes a dial that is established or closed. */
  void removeDial(T dial) {
    waitingStarters.remove(dial);
    activeDials.remove(dial);
    startHandshakes();
  }

  void onSweep() {
    activeDials.clear();
    startHandshakes();
  }

  private void startHandshakes() {
    while (activeDials.size() < MAX_ACTIVE_COUNT && !waitingStarters.isEmpty()) {
      var next = waitingStarters.pollFirstEntry();
      activeDials.add(next.getKey());
      next.getValue().run();
    }
  }
}
