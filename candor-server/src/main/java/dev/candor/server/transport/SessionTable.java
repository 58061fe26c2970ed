package dev.candor.server.transport;

import dev.candor.core.node.Address;
import dev.candor.core.wire.Message;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A node's datagram sessions, by the ID that arriving packets carry. */
final class SessionTable {
  /** Marks a reset packet, so no session has it. */
  static final int RESET_ID = 0;

  /** Marks a packet that starts with an {@link Introduction}. It belongs to the stream's flow. */
  static final int INTRODUCTION_ID = Integer.MIN_VALUE;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final Map<Integer, DatagramSession> sessions = new ConcurrentHashMap<>();
  private final Map<Address, DatagramSession> sendSessions = new ConcurrentHashMap<>();

  private final Map<Integer, Runnable> resetListeners = new ConcurrentHashMap<>();

  SessionOffer createOffer() {
    int sessionId;
    do {
      sessionId = RANDOM.nextInt() & ~DatagramFlow.INDEX_MASK;
    } while (isReserved(sessionId) || sessions.containsKey(sessionId));
    byte[] key = new byte[SessionOffer.KEY_BYTES];
    RANDOM.nextBytes(key);
    return new SessionOffer(sessionId, key);
  }

  /** Returns false if a concurrent handshake has taken the session's ID. */
  boolean tryAdd(DatagramSession session) {
    return !isReserved(session.localId)
        && !isReserved(session.remoteId)
        && sessions.putIfAbsent(session.localId, session) == null;
  }

  private static boolean isReserved(int sessionId) {
    return sessionId == RESET_ID || sessionId == INTRODUCTION_ID;
  }

  void remove(DatagramSession session) {
    sessions.remove(session.localId);
  }

  /** Thread-safe. */
  @Nullable DatagramSession find(int packetId) {
    return sessions.get(packetId & ~DatagramFlow.INDEX_MASK);
  }

  /** Thread-safe. */
  @Nullable DatagramSession findSendSession(Address address) {
    return sendSessions.get(address);
  }

  /** Returns the send session, unless it may not carry {@code message}. Thread-safe. */
  @Nullable DatagramSession findSendSession(Address address, Message message) {
    DatagramSession session = sendSessions.get(address);
    return session != null && session.mayCarry(message) ? session : null;
  }

  void select(DatagramSession session) {
    sendSessions.put(session.link.address, session);
  }

  void deselect(DatagramSession session) {
    sendSessions.remove(session.link.address, session);
  }

  /** Runs {@code listener} on each reset of {@code unknownId}, until it is removed. */
  void addResetListener(int unknownId, Runnable listener) {
    resetListeners.put(unknownId, listener);
  }

  void removeResetListener(int unknownId) {
    resetListeners.remove(unknownId);
  }

  /** Stops sending on the session that a peer has reported as unknown. */
  void onReset(int remoteId) {
    resetListeners.getOrDefault(remoteId, () -> {}).run();
    for (DatagramSession session : sessions.values()) {
      if (session.remoteId == (remoteId & ~DatagramFlow.INDEX_MASK)) {
        deselect(session);
      }
    }
  }

  int size() {
    return sessions.size();
  }
}
