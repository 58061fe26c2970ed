package dev.candor.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.node.Address;
import dev.candor.server.transport.LinkRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LinkTableTest {
  private static final Map<Integer, String> REGIONS = Map.of(1, "a", 2, "a", 3, "b", 4, "c");
  private static final Duration DELAY = Duration.ofMillis(50);

  @Test
  void partitionCutsBothDirectionsButNotTheRegionItself() {
    LinkTable table = new LinkTable(REGIONS, 0, Set.of("a"), List.of());

    assertThat(table.computeRules(toAddress(1))).containsOnlyKeys(toAddress(3), toAddress(4));
    assertThat(table.computeRules(toAddress(3)))
        .isEqualTo(
            Map.of(
                toAddress(1),
                new LinkRule(true, Duration.ZERO, 0, 0),
                toAddress(2),
                new LinkRule(true, Duration.ZERO, 0, 0)));
  }

  @Test
  void linkAffectsOneDirectionOnTopOfTheRoundTrip() {
    LinkTable table =
        new LinkTable(
            REGIONS,
            DELAY.toNanos(),
            Set.of(),
            List.of(new LinkTable.Link(Set.of(1), Set.of(3), false, DELAY.toNanos(), 1_000, 0.01)));

    assertThat(table.computeRules(toAddress(1)))
        .containsEntry(toAddress(3), new LinkRule(false, DELAY.multipliedBy(2), 1_000, 0.01));
    assertThat(table.computeRules(toAddress(3)))
        .containsEntry(toAddress(1), new LinkRule(false, DELAY, 0, 0));
  }

  private static Address toAddress(int port) {
    return new Address("127.0.0.1", port);
  }
}
