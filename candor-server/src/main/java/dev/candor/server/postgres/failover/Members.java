package dev.candor.server.postgres.failover;

import java.util.List;
import java.util.Map;

/**
 * What a shard's store remembers of the servers of its database.
 *
 * @param systemId the system identifier that all hosts must have; empty if any one will do, as in a
 *     new store or a checkpoint of an earlier format
 * @param standbyNames the name of each standby that has been seen on this timeline
 * @param provisionalCountsById by {@link WalSender#connectionId}
 * @param primaryHosts the hosts that last answered as the followed primary or as an earlier one.
 *     They cannot be promoted, so they need not answer
 */
public record Members(
    String systemId,
    List<String> standbyNames,
    Map<String, ProvisionalCount> provisionalCountsById,
    List<Client> clients,
    List<String> primaryHosts,
    Map<String, ListedStandby> standbysByHost,
    PhysicalSlots.State slots) {
  public static final Members NONE =
      new Members("", List.of(), Map.of(), List.of(), List.of(), Map.of());

  /**
   * The standby to which a host led when it was last connected to a listed server.
   *
   * @param endpoint see {@link ServerState#endpoint}
   */
  public record ListedStandby(String name, String endpoint) {}

  /** The number of standbys with {@code name} if a connection belongs to no silent host. */
  public record ProvisionalCount(String name, int count) {}

  /**
   * The slot of a connection, or without one its address.
   *
   * @param endpoint that of the listed standby with which {@link StandbyClients} has matched it, or
   *     empty
   */
  public record Client(String name, String address, String slotName, String endpoint) {
    boolean matches(WalSender sender) {
      return name.equals(sender.name())
          && slotName.equals(sender.slotName())
          && (!slotName.isEmpty() || address.equals(sender.address()));
    }
  }

  public Members(
      String systemId,
      List<String> standbyNames,
      Map<String, ProvisionalCount> provisionalCountsById,
      List<Client> clients,
      List<String> primaryHosts,
      Map<String, ListedStandby> standbysByHost) {
    this(
        systemId,
        standbyNames,
        provisionalCountsById,
        clients,
        primaryHosts,
        standbysByHost,
        PhysicalSlots.State.NONE);
  }

  public Members withSlots(PhysicalSlots.State newSlots) {
    return new Members(
        systemId,
        standbyNames,
        provisionalCountsById,
        clients,
        primaryHosts,
        standbysByHost,
        newSlots);
  }

  /** Returns the members on a new timeline of the same system. */
  public Members withoutStandbyNames() {
    return new Members(systemId, List.of(), Map.of(), List.of(), primaryHosts, standbysByHost);
  }

  public Members withSystemId(String newSystemId) {
    return new Members(
        newSystemId,
        standbyNames,
        provisionalCountsById,
        clients,
        primaryHosts,
        standbysByHost,
        slots);
  }
}
