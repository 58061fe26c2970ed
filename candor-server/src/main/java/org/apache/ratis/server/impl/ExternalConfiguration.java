package org.apache.ratis.server.impl;

import java.util.List;
import java.util.function.Supplier;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;

/**
 * Makes a Ratis server take its voters from the application, and ignore the configurations in its
 * log (journal/replica-changes.md). It is in Ratis's package, because the overridden methods are
 * package-private.
 *
 * <p>Every other peer is a listener, so a leader has an appender for each from the start of its
 * term.
 */
public final class ExternalConfiguration extends ConfigurationManager {
  private record Cached(List<RaftPeer> voters, RaftConfigurationImpl configuration) {}

  private final List<RaftPeer> allPeers;
  private final Supplier<List<RaftPeer>> voters;

  /** Ratis caches its majorities by the identity of the configuration. */
  private volatile Cached cached;

  /** Creates the configuration of {@code division}. {@code voters} must not block. */
  public ExternalConfiguration(
      RaftServer.Division division, List<RaftPeer> allPeers, Supplier<List<RaftPeer>> voters) {
    super(division.getId(), (RaftConfigurationImpl) division.getRaftConf());
    this.allPeers = allPeers;
    this.voters = voters;
    cached = createConfiguration(allPeers);
  }

  /** Returns the object whose field {@code configurationManager} this class replaces. */
  public static Object getServerState(RaftServer.Division division) {
    return ((RaftServerImpl) division).getState();
  }

  @Override
  @SuppressWarnings("UnsynchronizedOverridesSynchronized") // It reads none of the inherited fields.
  RaftConfigurationImpl getCurrent() {
    List<RaftPeer> currentVoters = voters.get();
    Cached result = cached;
    if (!result.voters.equals(currentVoters)) {
      result = createConfiguration(currentVoters);
      cached = result;
    }
    return result.configuration;
  }

  @Override
  synchronized void addConfiguration(RaftConfiguration configuration) {}

  private Cached createConfiguration(List<RaftPeer> currentVoters) {
    List<RaftPeer> listeners =
        allPeers.stream().filter(peer -> !currentVoters.contains(peer)).toList();
    return new Cached(
        currentVoters,
        RaftConfigurationImpl.newBuilder()
            .setConf(currentVoters, listeners)
            .setLogEntryIndex(0)
            .build());
  }
}
