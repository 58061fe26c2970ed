package dev.candor.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.status.Configuration;
import dev.candor.core.status.EdgeSample;
import dev.candor.core.status.EdgeSummary;
import dev.candor.core.status.ReadCounts;
import dev.candor.core.status.StatusMessage;
import dev.candor.core.status.SummaryTree;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StatusRoundTest {
  private static final Address ORIGIN = new Address("origin", 1);
  private static final long UNIX_MILLIS = 1_800_000_000_000L;
  private static final int REGION_SIZE = 1_000;

  private static final Address REPORTER = new Address("eu", 900);
  private static final Configuration USUAL = new Configuration(Release.NAME, 1, 2, 3);

  private final Queue<Map.Entry<Address, StatusMessage>> requests = new ArrayDeque<>();
  private final Network network =
      new Network() {
        @Override
        public void send(Address destination, Message message) {
          requests.add(Map.entry(destination, (StatusMessage) message));
        }

        @Override
        public boolean isWritable(Address destination, Lane lane) {
          return true;
        }
      };
  private RegionDirectory directory = new RegionDirectory();
  private List<Address> seeds = List.of();
  private final RegionMemory memory =
      new RegionMemory(network, new Topology(List.of(List.of(ORIGIN)), List.of(), _ -> 0), "eu");
  private final Map<Address, Long> agesMicros = new HashMap<>();
  private final Map<Address, Configuration> configurations = new HashMap<>();
  private final Map<Address, ReadCounts> readCounts = new HashMap<>();
  private List<Contact> heardOrigins = List.of();
  private List<Contact> otherDepartures = List.of();
  private int missingCount;
  private int requestCount;
  private boolean hasLeases = true;
  private boolean isStarting;
  private Map<String, Object> details = Map.of();
  private @Nullable StatusRound round;
  private long nowNanos;

  @Test
  void coversLargeRegionsWithFewRequestsAndListsSilentNodes() {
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
              assertThat(region.refusingCount()).isEqualTo(REGION_SIZE);
              assertThat(region.edges())
                  .extracting(ClusterReport.Edge::lagMillis)
                  .containsOnlyNulls();
            });
    assertThat(report.shards().getFirst().lapsedEdgeCount()).isEqualTo(2 * REGION_SIZE);
    assertThat(requestCount).isLessThan(12);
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
  void refusedReadsAreNotHealthyAlthoughEveryLeaseIsLive() {
    Address refusing = new Address("eu", 500);
    readCounts.put(
        refusing, new ReadCounts(0, new TreeMap<>(Map.of("row_withheld", 40L)), List.of("eu-500")));
    ClusterReport report = runRound(_ -> true);

    assertThat(report.summary()).isEqualTo("Failing: reads refused in eu");
    assertThat(report.regions().getFirst().health()).isEqualTo(Health.FAILING);
    assertThat(report.findings())
        .extracting(Finding::text)
        .containsExactly(
            "eu: 40 of 40 reads were refused in the last 5 s (40 row_withheld), as at eu-500");

    readCounts.put(new Address("eu", 501), new ReadCounts(4_000, new TreeMap<>(), List.of()));
    assertThat(runRound(_ -> true).summary()).isEqualTo("Degraded: some reads refused in eu");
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
    directory.recordDeparture(edge, 0);
    directory.recordMessage(edge, 1);

    assertThat(runRound(address -> !address.host().equals("us")).summary()).isEqualTo("Healthy");
  }

  @Test
  void datesASilenceByTheLastAnswer() {
    assertThat(runRound(_ -> true).unreachable()).isEmpty();
    for (int second = 0; second <= 1_200; second += 4) {
      nowNanos = TimeUnit.SECONDS.toNanos(second);
      // The origin still hears the edge that the reporter cannot reach.
      directory.recordMessage(createPeer(new Address("eu", 1)), nowNanos);
      assertThat(runRound(address -> address.equals(ORIGIN) || address.port() != 1).unreachable())
          .containsExactly(new ClusterReport.Unreachable("eu:1", "eu-1", "eu", null, UNIX_MILLIS));
    }
  }

  @Test
  void secondIncidentHasItsOwnTime() {
    for (long second : List.of(0L, 40L)) {
      directory.recordMessage(createPeer(new Address("us", 700)), TimeUnit.SECONDS.toNanos(second));
      nowNanos = TimeUnit.SECONDS.toNanos(second + 3);
      assertThat(runRound(address -> !address.host().equals("us")).findings())
          .extracting(Finding::sinceMillis)
          .containsExactly(UNIX_MILLIS + 1_000 * second);
    }
  }

  @Test
  void gatewayNamesAndDatesADeadOrigin() {
    nowNanos = TimeUnit.SECONDS.toNanos(100);
    heardOrigins = List.of(new Contact("origin", "eu", ORIGIN, 60_600L, 0));
    assertThat(runRound(address -> !address.equals(ORIGIN)).unreachable())
        .containsExactly(
            new ClusterReport.Unreachable("origin:1", "origin", "eu", 0, UNIX_MILLIS + 40_000));
  }

  @Test
  void namesTheOneSlowEdgeOfTheFleet() {
    seeds = List.of(new Address("us", 500));
    agesMicros.put(new Address("us", 777), 712_000L);
    ClusterReport report = runRound(_ -> true);

    assertThat(report.summary()).isEqualTo("Degraded: high lease age in us");
    assertThat(report.staleness())
        .isEqualTo("Staleness of 2,000 edges: median 31 ms, worst 712 ms at us-777");
    assertThat(report.fleet().slowestEdges())
        .startsWith(new ClusterReport.SlowEdge("us-777", "us", 712, 0));
  }

  @Test
  void oneEdgeWithOtherSettingsOrAnotherReleaseDegradesTheFleet() {
    Map.of(
            new Configuration(Release.NAME, 9, 2, 3), "routes",
            new Configuration(Release.NAME, 1, 9, 3), "upstreams in eu",
            new Configuration(Release.NAME, 1, 2, 9), "access settings",
            new Configuration("9.0.0", 9, 2, 3), "releases")
        .forEach(
            (configuration, subject) -> {
              configurations.put(new Address("eu", 777), configuration);
              ClusterReport report = runRound(_ -> true);
              assertThat(report.summary()).isEqualTo("Degraded: differing " + subject);
              assertThat(report.findings().getFirst().text())
                  .containsPattern("at 1 \\w+ \\(eu-777\\)");
            });
  }

  @Test
  void regionsMayHaveTheirOwnUpstreams() {
    seeds = List.of(new Address("us", 500));
    for (int port = 0; port < REGION_SIZE; port++) {
      configurations.put(new Address("us", port), new Configuration(Release.NAME, 1, 9, 3));
    }
    ClusterReport report = runRound(_ -> true);

    assertThat(report.summary()).isEqualTo("Healthy");
    assertThat(report.fleet().settingsHashes()).isEqualTo(Map.of("00000001-00000003", 2_000));
  }

  @Test
  void membersThatReportNothingAreMissing() {
    missingCount = 3;
    ClusterReport report = runRound(_ -> true);

    assertThat(report.summary()).isEqualTo("Degraded: edges not reporting in eu");
    assertThat(report.fleet().missingCount()).isEqualTo(3);
  }

  @Test
  void warnsOfRegionsThatDifferOnlyInCase() {
    seeds = List.of(new Address("EU", 500));
    assertThat(runRound(_ -> true).summary())
        .isEqualTo("Degraded: regions EU and eu differ only in case");
  }

  @Test
  void cutOffRegionWithTheOriginsBlamesItselfAndKeepsTheSizeOfTheFleet() {
    for (String region : List.of("us", "ap")) {
      directory.recordMessage(createPeer(new Address(region, 700)), 0);
      directory.recordSize(region, REGION_SIZE);
    }
    ClusterReport report =
        runRound(address -> address.equals(ORIGIN) || address.host().equals("eu"));

    assertThat(report.summary()).isEqualTo("Failing: eu is cut off, or every other region is down");
    assertThat(report.regions())
        .extracting(ClusterReport.Region::state)
        .containsExactly("cut off", "unknown", "unknown");
    assertThat(report.fleet().edgeCount()).isEqualTo(3 * REGION_SIZE);
    assertThat(report.fleet().missingCount()).isEqualTo(2 * REGION_SIZE);
  }

  @Test
  void regionBehindABrokenLinkAnswersThroughAnother() {
    seeds = List.of(new Address("us", 500), new Address("ap", 500));
    ClusterReport report =
        runRound((from, to) -> !from.host().equals("eu") || !to.host().equals("us"));

    assertThat(report.summary()).isEqualTo("Degraded: broken link between eu and us");
    assertThat(report.fleet().reportingCount()).isEqualTo(3 * REGION_SIZE);
  }

  @Test
  void oneReportOfADepartureSufficesUnlessTheRegionWasHeardLater() {
    Peer edge = createPeer(new Address("us", 700));
    nowNanos = TimeUnit.SECONDS.toNanos(20);
    otherDepartures = List.of(Contact.create(edge, 20_000L));
    directory.recordMessage(edge, TimeUnit.SECONDS.toNanos(1));
    assertThat(runRound(address -> !address.host().equals("us")).summary()).isEqualTo("Healthy");

    directory.recordMessage(edge, TimeUnit.SECONDS.toNanos(10));
    assertThat(runRound(address -> !address.host().equals("us")).summary())
        .isEqualTo("Failing: no answer from us");
  }

  @Test
  void doesNotDateASilenceByAnOldAnswer() {
    assertThat(runRound(_ -> true).unreachable()).isEmpty();
    nowNanos = TimeUnit.SECONDS.toNanos(50);
    assertThat(runRound(address -> !address.equals(ORIGIN)).unreachable())
        .containsExactly(new ClusterReport.Unreachable("origin:1", "origin", "eu", 0, null));
  }

  @Test
  void edgesNameACutOffRegionThatNoOriginReports() {
    directory.recordMessage(createPeer(new Address("us", 700)), 0);
    memory.addAnswer(createSummary(ORIGIN), 0);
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
    memory.addAnswer(createSummary(ORIGIN), 0);
    directory.recordDeparture(edge, 0);
    assertThat(runRound(address -> !address.host().equals("us")).summary()).isEqualTo("Healthy");

    memory.addAnswer(createSummary(ORIGIN), 0);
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
  void originsWithOtherRoutesDiffer() {
    List<NodeSummary> answers = new ArrayList<>();
    for (String hash : List.of("0a", "0a", "0b")) {
      details = Map.of("routes_hash", hash);
      answers.add(createSummary(ORIGIN));
    }

    assertThat(Differences.findDifferences(List.of(), answers.subList(0, 2))).isEmpty();
    assertThat(Differences.findDifferences(List.of(), answers))
        .extracting(Differences.Difference::text)
        .singleElement()
        .asString()
        .startsWith("The routes differ: 0b at 1 origin");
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
    round = new StatusRound(null, network, topology, createSummary(REPORTER), 0, 0);
    requests.clear();
    nowNanos = TimeUnit.SECONDS.toNanos(30);
    round.poll(nowNanos);
    deliverRequests((_, _) -> true);
    round.poll(nowNanos);

    assertThat(round.getResult().resultNow().unreachable()).isEmpty();
  }

  private ClusterReport runRound(Predicate<Address> isReachable) {
    return runRound((_, to) -> isReachable.test(to));
  }

  private ClusterReport runRound(BiPredicate<Address, Address> hasPath) {
    Topology topology = new Topology(List.of(List.of(ORIGIN)), seeds, _ -> 0);
    round =
        new StatusRound(
            round,
            network,
            topology,
            createSummary(REPORTER),
            nowNanos,
            UNIX_MILLIS + TimeUnit.NANOSECONDS.toMillis(nowNanos));
    long startNanos = nowNanos;
    while (!round.getResult().isDone()) {
      deliverRequests(hasPath);
      long deadlineNanos = round.poll(nowNanos);
      nowNanos = requests.isEmpty() ? deadlineNanos : nowNanos;
    }
    nowNanos = startNanos;
    return ReportBuilder.buildReport(topology, round.getResult().resultNow());
  }

  private void deliverRequests(BiPredicate<Address, Address> hasPath) {
    for (; !requests.isEmpty(); requestCount++) {
      var sent = requests.remove();
      if (!hasPath.test(REPORTER, sent.getKey())) {
        continue;
      }
      if (sent.getValue() instanceof StatusMessage.Request request) {
        NodeSummary answer = createSummary(sent.getKey(), request.includesOrigins());
        round.addAnswer(request.requestId(), answer, null, nowNanos);
      } else if (sent.getValue()
              instanceof StatusMessage.Relayed(_, Address target, StatusMessage.Request request)
          && hasPath.test(sent.getKey(), target)) {
        round.addAnswer(
            request.requestId(), createSummary(target), createPeer(sent.getKey()), nowNanos);
      }
    }
  }

  private NodeSummary createSummary(Address address) {
    return createSummary(address, false);
  }

  /** The gateways of each region have the ports 0 and 1. */
  private NodeSummary createSummary(Address address, boolean includesOrigins) {
    if (address.equals(ORIGIN)) {
      var shard = new MeshStatus.Shard(0, 2_000, 2_000, 30.0, true);
      return NodeSummary.createForOrigin(
          NodeReport.create(
              new Peer("origin", Role.ORIGIN, "eu", address, 0),
              true,
              false,
              new MeshStatus(List.of(), List.of(), List.of(shard), details)),
          directory.listContacts(nowNanos),
          Stream.concat(directory.listDepartures(nowNanos).stream(), otherDepartures.stream())
              .toList());
    }
    List<Address> members =
        IntStream.range(0, REGION_SIZE)
            .mapToObj(port -> new Address(address.host(), port))
            .toList();
    List<Address> gateways = members.subList(0, 2);
    EdgeSummary summary =
        EdgeSummary.merge(
            (gateways.contains(address) ? members : List.of(address))
                .stream()
                    .map(
                        edge ->
                            EdgeSummary.create(
                                createSample(edge),
                                configurations.getOrDefault(edge, USUAL),
                                readCounts.getOrDefault(edge, ReadCounts.NONE)))
                    .toList());
    return NodeSummary.createForEdge(
        address.host(),
        1,
        new SummaryTree.Report(createSample(address), gateways, summary, missingCount),
        new NodeSummary.MemberCounts(REGION_SIZE, 0, 0),
        Stream.concat(
                gateways.stream().map(gateway -> Contact.create(createPeer(gateway), null)),
                memory.listContacts(nowNanos).stream())
            .toList(),
        includesOrigins ? heardOrigins : List.of());
  }

  private EdgeSample createSample(Address address) {
    return new EdgeSample(
        createPeer(address).name(),
        address,
        isStarting ? EdgeSample.Phase.STARTING : EdgeSample.Phase.RUNNING,
        REGION_SIZE,
        hasLeases ? List.of() : List.of(0),
        agesMicros.getOrDefault(address, 30_600L),
        10);
  }

  private static Peer createPeer(Address address) {
    return new Peer(
        address.host() + "-" + address.port(), Role.EDGE, address.host(), address, address.port());
  }
}
