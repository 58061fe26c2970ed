package dev.candor.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.status.StatusMessage;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StatusRoundTest {
  private static final Address ORIGIN = new Address("origin", 1);
  private static final long UNIX_MILLIS = 1_800_000_000_000L;
  private static final int REGION_SIZE = 1_000;

  private final Queue<Map.Entry<Address, StatusMessage.Request>> requests = new ArrayDeque<>();
  private final Network network =
      new Network() {
        @Override
        public void send(Address destination, Message message) {
          requests.add(Map.entry(destination, (StatusMessage.Request) message));
        }

        @Override
        public boolean isWritable(Address destination, Lane lane) {
          return true;
        }
      };
  private RegionDirectory directory = new RegionDirectory();
  private List<Address> seeds = List.of();
  private final RegionMemory memory =
      new RegionMemory(network, new Topology(List.of(List.of(ORIGIN)), List.of(), _ -> 0), "eu", 0);
  private boolean hasLeases = true;
  private boolean isStarting;
  private Map<String, Object> details = Map.of();
  private @Nullable StatusRound round;
  private long nowNanos;

  @Test
  void samplesLargeRegionsAndListsSilentNodes() {
    seeds = List.of(new Address("us", 500));
    hasLeases = false;
    ClusterReport report = runRound(address -> !address.equals(ORIGIN));

    assertThat(report.reporter()).isEqualTo("eu-900");
    assertThat(report.summary()).isEqualTo("Failing: no leader of shard 0");
    assertThat(report.unreachable())
        .containsExactly(
            new ClusterReport.Unreachable("origin:1", "origin of shard 0", null, 0, null));
    assertThat(report.regions())
        .hasSize(2)
        .allSatisfy(
            region -> {
              assertThat(region.memberCount()).isEqualTo(REGION_SIZE);
              assertThat(region.isSample()).isTrue();
              assertThat(region.edges()).hasSize(StatusRound.MAX_EDGES_PER_REGION + 1);
            });
  }

  @Test
  void findsARegionWithoutSeedsAndIgnoresAnEntryPointThatIsGone() {
    directory.recordMessage(createPeer(new Address("us", 700)), 0);
    directory.recordMessage(createPeer(new Address("us", 701)), 0);
    ClusterReport report = runRound(address -> address.port() != 700);

    assertThat(report.summary()).isEqualTo("Healthy");
    assertThat(report.regions()).extracting(ClusterReport.Region::name).containsExactly("eu", "us");
  }

  @Test
  void namesACutOffRegionForADay() {
    directory.recordMessage(createPeer(new Address("us", 700)), 0);
    nowNanos = TimeUnit.HOURS.toNanos(23);
    ClusterReport report = runRound(address -> !address.host().equals("us"));
    assertThat(report.findings())
        .containsExactly(
            new Finding(Health.FAILING, "us is cut off or down: no edge answers", UNIX_MILLIS));

    nowNanos = TimeUnit.HOURS.toNanos(25);
    assertThat(runRound(address -> !address.host().equals("us")).summary()).isEqualTo("Healthy");
  }

  @Test
  void forgetsARegionWhoseEdgesLeft() {
    Peer edge = createPeer(new Address("us", 700));
    directory.recordMessage(edge, 0);
    directory.recordDeparture(edge);
    directory.recordMessage(edge, 1);

    assertThat(runRound(address -> !address.host().equals("us")).summary()).isEqualTo("Healthy");
  }

  @Test
  void datesASilenceByTheLastAnswer() {
    assertThat(runRound(_ -> true).unreachable()).isEmpty();
    for (int minute = 0; minute <= 20; minute++) {
      nowNanos = TimeUnit.MINUTES.toNanos(minute);
      // The origin still hears the edge that the reporter cannot reach.
      directory.recordMessage(createPeer(new Address("eu", 5)), nowNanos);
      assertThat(runRound(address -> address.port() != 5).unreachable())
          .containsExactly(new ClusterReport.Unreachable("eu:5", "eu-5", "eu", null, UNIX_MILLIS));
    }
  }

  @Test
  void doesNotDateASilenceByAnOldAnswer() {
    assertThat(runRound(_ -> true).unreachable()).isEmpty();
    nowNanos = TimeUnit.SECONDS.toNanos(50);
    assertThat(runRound(address -> !address.equals(ORIGIN)).unreachable())
        .containsExactly(new ClusterReport.Unreachable("origin:1", "origin", null, 0, null));
  }

  @Test
  void edgesNameACutOffRegionThatNoOriginReports() {
    directory.recordMessage(createPeer(new Address("us", 700)), 0);
    memory.addAnswer(createSummary(ORIGIN, false), 0);
    directory = new RegionDirectory();
    assertThat(runRound(address -> !address.host().equals("us")).summary())
        .isEqualTo("Failing: no answer from us");
    assertThat(runRound(address -> address.host().equals("eu")).regions())
        .extracting(ClusterReport.Region::name)
        .contains("us");

    nowNanos = TimeUnit.HOURS.toNanos(25);
    assertThat(runRound(address -> !address.host().equals("us")).summary()).isEqualTo("Healthy");
  }

  @Test
  void edgesDoNotNameARegionThatLeft() {
    Peer edge = createPeer(new Address("us", 700));
    directory.recordMessage(edge, 0);
    memory.addAnswer(createSummary(ORIGIN, false), 0);
    directory.recordDeparture(edge);
    assertThat(runRound(address -> !address.host().equals("us")).summary()).isEqualTo("Healthy");

    memory.addAnswer(createSummary(ORIGIN, false), 0);
    assertThat(memory.listContacts(0)).isEmpty();
  }

  @Test
  void regionWhoseEdgesAreAllStartingRefusesReads() {
    hasLeases = false;
    isStarting = true;
    assertThat(runRound(_ -> true).summary()).isEqualTo("Failing: reads refused in eu");
  }

  @Test
  void silentLeaderThatRenewsLeasesIsNoFailure() {
    assertThat(runRound(address -> !address.equals(ORIGIN)).summary())
        .isEqualTo("Degraded: leader not reached in shard 0");
  }

  @Test
  void leaderThatRefusesWritesIsAFailure() {
    details = Map.of("problem", "the disk is full", "refuses_writes", true);
    assertThat(runRound(_ -> true).summary())
        .isEqualTo("Failing: refusals by the leader of shard 0");
  }

  @Test
  void asksAgainAfterItsOwnPause() {
    Topology topology = new Topology(List.of(List.of(ORIGIN)), seeds, _ -> 0);
    round =
        new StatusRound(
            null, network, topology, createSummary(new Address("eu", 900), false), 0, 0);
    requests.clear();
    nowNanos = TimeUnit.SECONDS.toNanos(30);
    round.poll(nowNanos);
    round.addAnswer(
        requests.remove().getValue().requestId(), createSummary(ORIGIN, false), nowNanos);
    round.poll(nowNanos);

    assertThat(round.getResult().resultNow().unreachable()).isEmpty();
  }

  private ClusterReport runRound(Predicate<Address> isReachable) {
    Topology topology = new Topology(List.of(List.of(ORIGIN)), seeds, _ -> 0);
    round =
        new StatusRound(
            round,
            network,
            topology,
            createSummary(new Address("eu", 900), true),
            nowNanos,
            UNIX_MILLIS + TimeUnit.NANOSECONDS.toMillis(nowNanos));
    while (!requests.isEmpty()) {
      var request = requests.remove();
      if (isReachable.test(request.getKey())) {
        round.addAnswer(
            request.getValue().requestId(),
            createSummary(request.getKey(), request.getValue().includesMembers()),
            nowNanos);
      }
    }
    for (long pollNanos = nowNanos; pollNanos != Long.MAX_VALUE; ) {
      pollNanos = round.poll(pollNanos);
    }
    requests.clear();
    return ReportBuilder.buildReport(topology, round.getResult().resultNow());
  }

  private NodeSummary createSummary(Address address, boolean includesMembers) {
    boolean isOrigin = address.equals(ORIGIN);
    Peer self = isOrigin ? new Peer("origin", Role.ORIGIN, "eu", address, 0) : createPeer(address);
    List<Peer> members =
        IntStream.range(0, isOrigin ? 0 : REGION_SIZE)
            .mapToObj(port -> createPeer(new Address(address.host(), port)))
            .toList();
    var shard = new MeshStatus.Shard(0, 2_000, 2_000, 30.0, isOrigin || hasLeases);
    return NodeSummary.create(
        NodeReport.create(
            self,
            isOrigin || !isStarting,
            false,
            new MeshStatus(members, List.of(), List.of(shard), details)),
        isStarting,
        isOrigin
            ? directory.listContacts(nowNanos)
            : Stream.concat(
                    members.stream()
                        .limit(includesMembers ? StatusRound.MAX_EDGES_PER_REGION : 0)
                        .map(peer -> Contact.create(peer, null)),
                    memory.listContacts(nowNanos).stream())
                .toList(),
        0,
        isOrigin ? directory.listDepartedRegions() : List.of());
  }

  private static Peer createPeer(Address address) {
    return new Peer(
        address.host() + "-" + address.port(), Role.EDGE, address.host(), address, address.port());
  }
}
