package dev.candor.server.postgres.failover;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether every standby that has been connected to a listed server is itself listed. It
 * counts the standbys of each name, and that count must not exceed the listed hosts with the name.
 * A count falls only if its name is ignored, since a standby that has left may have been promoted.
 *
 * <p>A connection proves one standby. More than one needs distinct {@link StandbyClients} or
 * acknowledgements, because a standby that reconnects leaves its old connection behind until {@code
 * wal_sender_timeout}. Thread-safe.
 */
final class ConnectedStandbys {
  /** After this, a host that has not answered since a connection appeared counts as silent. */
  private static final long ANSWER_TIMEOUT_NANOS = FenceAuthority.LEASE_EXPIRY_WAIT.toNanos();

  /**
   * The hosts with a connection's name, by their answers since it appeared. A connection that
   * acknowledges WAL after {@code lsn} was live during those answers. It is thus another standby
   * than each other such connection, and than each host that had none.
   *
   * <p>It may also be another one than each silent host. That count is provisional: a later census
   * replaces it, and it becomes final if the connection ends first.
   */
  private record Census(long lsn, int disconnectedHostCount, int silentHostCount) {
    boolean isOutdatedBy(Census later) {
      return later.silentHostCount != silentHostCount
          || later.disconnectedHostCount > disconnectedHostCount;
    }
  }

  private record Connection(
      WalSender sender, long firstSeenNanos, long firstSeenLsn, @Nullable Census census) {
    /** A standby never returns to a connection once it has opened a later one. */
    boolean hasOutlasted(Connection later) {
      return sender.writeLsn() > later.firstSeenLsn;
    }
  }

  private final ServerState primary;
  private final Map<String, Integer> countsByName = new TreeMap<>();
  private final Map<String, Members.ProvisionalCount> provisionalCountsById;
  private final StandbyClients clients;
  private Map<String, Members.ListedStandby> standbysByHost;
  private Map<String, Connection> connectionsById = Map.of();
  private List<WalSender> senders = List.of();

  /** The ended connections that an older one, which still exists, may yet prove to be others. */
  private final List<Connection> endedConnections = new ArrayList<>();

  /** The last result of {@link #listUnlistedNames}, which runs for each transaction. */
  private Map.@Nullable Entry<ListedHosts, List<String>> cachedNames;

  ConnectedStandbys(ServerState primary, Members stored) {
    this.primary = primary;
    clients = new StandbyClients(stored.clients());
    standbysByHost = stored.standbysByHost();
    provisionalCountsById = new HashMap<>(stored.provisionalCountsById());
    stored.standbyNames().forEach(name -> countsByName.merge(name, 1, Integer::sum));
  }

  /**
   * Records the connections of all listed servers, as queried before {@code nowNanos}.
   *
   * @param primaryLsn the end of the WAL, queried after all answers of {@code listed}
   */
  synchronized void recordPoll(
      ListedHosts listed,
      List<WalSender> allSenders,
      Predicate<String> isIgnored,
      long primaryLsn,
      long nowNanos) {
    cachedNames = null;
    senders = allSenders.stream().filter(sender -> !isIgnored.test(sender.name())).toList();
    standbysByHost = identifyHosts(listed);
    Map<String, Connection> current = new HashMap<>();
    for (WalSender sender : senders) {
      Connection previous =
          connectionsById.getOrDefault(
              sender.connectionId(), new Connection(sender, nowNanos, primaryLsn, null));
      Census census = takeCensus(previous, listed, primaryLsn, nowNanos);
      if (previous.census != null && (census == null || !previous.census.isOutdatedBy(census))) {
        census = previous.census;
      }
      current.put(
          sender.connectionId(),
          new Connection(sender, previous.firstSeenNanos, previous.firstSeenLsn, census));
    }
    connectionsById.values().stream()
        .filter(connection -> !current.containsKey(connection.sender.connectionId()))
        .forEach(endedConnections::add);
    connectionsById = current;
    endedConnections.forEach(this::countOlderStandbys);
    endedConnections.removeIf(
        ended -> streamOlder(ended).allMatch(older -> older.hasOutlasted(ended)));
    current.values().forEach(this::countStandbys);
    provisionalCountsById.forEach(
        (connectionId, provisional) -> {
          if (!current.containsKey(connectionId)) {
            countsByName.merge(provisional.name(), provisional.count(), Math::max);
          }
        });
    provisionalCountsById.keySet().retainAll(current.keySet());
    countsByName.keySet().removeIf(isIgnored);
    clients.removeClients(isIgnored);
    Set<String> endpoints = listed.listEndpoints(primary);
    clients.recordSenders(
        senders,
        listed.answersByHost().values().stream()
            .filter(
                answer ->
                    answer.receiver() != null
                        && answer.receiver().hasListedUpstream(endpoints, senders))
            .toList(),
        this::isCounted,
        standbysByHost.values());
  }

  /** Returns each name that more standbys have had than hosts of {@code listed} have. */
  synchronized List<String> listUnlistedNames(ListedHosts listed) {
    if (cachedNames == null || !cachedNames.getKey().equals(listed)) {
      Collection<Members.ListedStandby> standbys = identifyHosts(listed).values();
      List<String> listedNames = standbys.stream().map(Members.ListedStandby::name).toList();
      Map<String, Integer> counts = new TreeMap<>(countsByName);
      counts.replaceAll((name, count) -> Math.max(count, clients.countStandbys(name, standbys)));
      provisionalCountsById
          .values()
          .forEach(provisional -> counts.merge(provisional.name(), provisional.count(), Math::max));
      cachedNames =
          Map.entry(
              listed,
              counts.entrySet().stream()
                  .filter(
                      entry ->
                          entry.getValue() > Collections.frequency(listedNames, entry.getKey()))
                  .map(Map.Entry::getKey)
                  .toList());
    }
    return cachedNames.getValue();
  }

  synchronized Members getMembers(List<String> primaryHosts) {
    List<String> names = new ArrayList<>();
    countsByName.forEach((name, count) -> names.addAll(Collections.nCopies(count, name)));
    return new Members(
        primary.systemId(),
        names,
        Map.copyOf(provisionalCountsById),
        clients.listClients(),
        primaryHosts,
        standbysByHost);
  }

  /**
   * Returns the standbys of {@code listed}, with one host for each server. A disconnected one keeps
   * its name while its host leads to the same endpoint.
   */
  private Map<String, Members.ListedStandby> identifyHosts(ListedHosts listed) {
    Set<String> endpoints = listed.listEndpoints(primary);
    Set<String> startTimes = new HashSet<>();
    Map<String, Members.ListedStandby> standbys = new HashMap<>();
    for (String host : listed.hosts()) {
      HostAnswer answer = listed.answersByHost().get(host);
      Members.ListedStandby standby = standbysByHost.get(host);
      if (answer != null) {
        ServerState server = answer.server();
        WalReceiver receiver = answer.receiver();
        if (server.isPrimary() || !startTimes.add(server.startTime())) {
          continue;
        } else if (receiver != null && receiver.hasListedUpstream(endpoints, senders)) {
          standby = new Members.ListedStandby(receiver.name(), server.endpoint());
        } else if (standby != null
            && (!standby.endpoint().equals(server.endpoint())
                || (receiver != null && !receiver.name().equals(standby.name())))) {
          continue;
        }
      }
      if (standby != null) {
        standbys.put(host, standby);
      }
    }
    return standbys;
  }

  /** Returns null while a host with the name of {@code connection} is still expected to answer. */
  private @Nullable Census takeCensus(
      Connection connection, ListedHosts listed, long primaryLsn, long nowNanos) {
    Set<String> endpoints = listed.listEndpoints(primary);
    int disconnectedHostCount = 0;
    int silentHostCount = 0;
    for (var entry : standbysByHost.entrySet()) {
      if (entry.getValue().name().equals(connection.sender.name())) {
        HostAnswer answer = listed.answersByHost().get(entry.getKey());
        if (answer == null || answer.sentNanos() < connection.firstSeenNanos) {
          silentHostCount++;
        } else if (answer.receiver() == null
            || !answer.receiver().hasListedUpstream(endpoints, senders)) {
          disconnectedHostCount++;
        }
      }
    }
    return silentHostCount > 0 && nowNanos - connection.firstSeenNanos < ANSWER_TIMEOUT_NANOS
        ? null
        : new Census(primaryLsn, disconnectedHostCount, silentHostCount);
  }

  private boolean isCounted(WalSender sender) {
    Census census = Objects.requireNonNull(connectionsById.get(sender.connectionId())).census;
    return census != null && census.silentHostCount == 0 && sender.writeLsn() > census.lsn;
  }

  private Stream<Connection> streamOlder(Connection connection) {
    return connectionsById.values().stream()
        .filter(
            other ->
                other.sender.name().equals(connection.sender.name())
                    && other.firstSeenNanos < connection.firstSeenNanos
                    && other.sender.startMicros() < connection.sender.startMicros());
  }

  private void countOlderStandbys(Connection connection) {
    long count = streamOlder(connection).filter(older -> older.hasOutlasted(connection)).count();
    countsByName.merge(connection.sender.name(), 1 + (int) count, Math::max);
  }

  /** Records how many standbys with its name {@code connection} proves. */
  private void countStandbys(Connection connection) {
    WalSender sender = connection.sender;
    Census census = connection.census;
    countOlderStandbys(connection);
    if (census == null || sender.writeLsn() <= census.lsn) {
      return;
    }
    long liveCount =
        connectionsById.values().stream()
            .filter(
                other ->
                    other.sender.name().equals(sender.name())
                        && other.firstSeenNanos <= connection.firstSeenNanos
                        && other.sender.writeLsn() > census.lsn)
            .count();
    int count = (int) liveCount + census.disconnectedHostCount + census.silentHostCount;
    if (census.silentHostCount > 0) {
      provisionalCountsById.put(
          sender.connectionId(), new Members.ProvisionalCount(sender.name(), count));
    } else {
      provisionalCountsById.remove(sender.connectionId());
      countsByName.merge(sender.name(), count, Math::max);
    }
  }
}
