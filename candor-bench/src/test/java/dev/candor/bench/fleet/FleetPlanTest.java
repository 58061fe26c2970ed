package dev.candor.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.bench.cluster.Assignment;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.cluster.Node;
import dev.candor.server.admin.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FleetPlanTest {
  private static final String HOSTS =
      "a east origin\nb west origin\nc east edge\nd east edge\ne east edge\nf west edge\n";

  private final List<Host> hosts = FleetFiles.parseHosts(HOSTS);
  private final FleetPlan plan = new FleetPlan(hosts, new FleetPlan.Size(3, 4, 1, 2, 2), 7400);
  private final Cluster cluster =
      new Cluster(
          plan.describeOrigins(Path.of("data")),
          plan.describeEdges("https"),
          0,
          plan.describeRoundTrips(FleetFiles.parseRoundTrips("west east 80")),
          null,
          null,
          null);

  @Test
  void regionOfSevenHostsIsReadyWithoutOneOfThem() {
    String edgeHosts =
        "a x edge\nb x edge\nc x edge\nd x edge\ne x edge\nf x edge\ng x edge\nh y edge\n";
    FleetPlan large =
        new FleetPlan(
            FleetFiles.parseHosts("o x origin\n" + edgeHosts),
            new FleetPlan.Size(2, 1, 1, 191, 100),
            7400);

    assertThat(large.countRequiredEdges("x-0")).isEqualTo(6 * 191);
    assertThat(large.countRequiredEdges("y-0")).isEqualTo(182);
  }

  @Test
  void descriptionSurvivesItsFile(@TempDir Path directory) throws IOException {
    Json.MAPPER.writeValue(directory.resolve("cluster.json").toFile(), cluster);
    assertThat(Cluster.read(directory)).isEqualTo(cluster);
  }

  @Test
  void readsFilesWithByteOrderMarkCarriageReturnsAndComments() {
    assertThat(
            FleetFiles.parseHosts(
                "\uFEFF" + HOSTS.replace(" ", "\t").replace("\n", " # note\r\n\r\n")))
        .isEqualTo(hosts);
  }

  @Test
  void parsesStepsOfAPlan() {
    assertThat(FleetFiles.parseSteps("# plan\nlarge-storm: storm  --rounds 2\n"))
        .containsExactly(new FleetFiles.Step("large-storm", List.of("storm", "--rounds", "2")));
  }

  @Test
  void namesTheCauseOfInvalidInput() {
    assertThatThrownBy(() -> FleetFiles.parseSteps("../a: storm"))
        .hasMessageContaining("NAME: ARGUMENTS");
    assertThatThrownBy(() -> FleetFiles.parseHosts("\na east cache"))
        .hasMessageContainingAll("line 2", "a east cache");
    assertThatThrownBy(() -> FleetFiles.parseHosts(HOSTS + HOSTS))
        .hasMessage("host a is listed twice");
    assertThatThrownBy(() -> new FleetPlan(hosts, new FleetPlan.Size(4, 1, 1, 1, 1), 7400))
        .hasMessageContaining("site west gets 2 regions");
  }

  @Test
  void spreadsReplicasEvenlyAndMovesTheWritersOfALostHost() {
    List<String> names = IntStream.range(0, 15).mapToObj(index -> "o" + index).toList();
    String text =
        names.stream().map(name -> name + " east origin\n").collect(Collectors.joining())
            + "e east edge";
    FleetPlan replicated =
        new FleetPlan(FleetFiles.parseHosts(text), new FleetPlan.Size(1, 22, 3, 1, 1), 7400);
    Cluster origins =
        new Cluster(
            replicated.describeOrigins(Path.of("data")),
            replicated.describeEdges("https"),
            0,
            null,
            null,
            null,
            null);

    assertThat(names)
        .allSatisfy(name -> assertThat(replicated.getProcesses(name)).hasSizeBetween(4, 5));
    assertThat(Assignment.selectByHost(origins, names, "o0").shards()).isNotEmpty();
    assertThat(Assignment.selectByHost(origins, names, "o0", "o0").shards()).isEmpty();
    assertThat(
            names.stream()
                .flatMap(
                    name -> Assignment.selectByHost(origins, names, name, "o0").shards().stream()))
        .hasSize(22)
        .doesNotHaveDuplicates();
  }

  @Test
  void givesEveryNodeItsOwnNameAndPort() {
    List<Node> nodes = Stream.concat(cluster.origins().stream(), cluster.edges().stream()).toList();
    assertThat(nodes).hasSize(12).extracting(Node::url).doesNotHaveDuplicates();
    assertThat(nodes).extracting(Node::name).doesNotHaveDuplicates();
    assertThat(cluster.edges()).extracting(Node::region).containsOnly("east-0", "east-1", "west-0");
  }

  @Test
  void dividesAHostAmongProcessesAndStartsTheSeedsFirst() {
    FleetPlan large = new FleetPlan(hosts, new FleetPlan.Size(2, 1, 1, 191, 48), 7400);

    assertThat(large.getProcesses("c"))
        .extracting(process -> process.nodeNames().size())
        .containsExactly(47, 48, 48, 48);
    assertThat(large.describeEdges("https"))
        .hasSize(4 * 191)
        .extracting(Node::url)
        .doesNotHaveDuplicates();
    assertThat(large.getStartOrder("c"))
        .hasSize(191)
        .extracting(FleetPlan.EdgeAddress::meshPort)
        .doesNotHaveDuplicates()
        .startsWith(7400, 7400 + 4 * 47, 7400 + 4 * 95, 7400 + 4 * 143, 7404)
        .endsWith(7400 + 4 * 190);
    assertThat(large.getLocalSeeds("east-0"))
        .containsExactlyElementsOf(
            Stream.of("c", "d")
                .flatMap(host -> large.getStartOrder(host).stream().limit(8))
                .toList());
  }

  @Test
  void delayIsHalfTheRoundTripBetweenSites() {
    Node westEdge = cluster.edges().getLast();
    assertThat(cluster.getOneWayDelayNanos(0, westEdge)).isEqualTo(40_000_000);
    assertThat(cluster.getOneWayDelayNanos(1, westEdge)).isZero();
  }

  @Test
  void assignsEveryShardAndEdgeToExactlyOneWorker() {
    List<String> names = hosts.stream().map(Host::name).toList();
    List<Assignment> byHost =
        names.stream().map(name -> Assignment.selectByHost(cluster, names, name)).toList();
    List<Assignment> byIndex =
        IntStream.range(0, 3)
            .mapToObj(index -> Assignment.selectByIndex(cluster, index, 3))
            .toList();
    for (List<Assignment> assignments : List.of(byHost, byIndex)) {
      assertThat(assignments).flatMap(Assignment::shards).containsExactlyInAnyOrder(0, 1, 2, 3);
      assertThat(assignments)
          .flatMap(Assignment::edges)
          .containsExactlyInAnyOrderElementsOf(cluster.edges());
    }
  }
}
