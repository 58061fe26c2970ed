package dev.candor.core.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.client.Version;
import dev.candor.core.WireCopies;
import dev.candor.core.node.Address;
import dev.candor.core.node.Topology;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PageMessageTest {
  private static final Version VERSION = new Version(3, 1_800_000_000_000L, 2);
  private static final List<Field> FIELDS = List.of(new Field("accept", "caf\u00e9"));
  private static final List<Dependency> INPUTS =
      List.of(new Dependency("/a", VERSION, VERSION.tick() + 5));

  static List<PageMessage> listMessages() {
    Page page =
        new Page(
            "/p\naccept",
            List.of("accept"),
            INPUTS,
            Page.UNLIMITED_LIFETIME_MILLIS,
            200,
            FIELDS,
            new byte[] {1, 2},
            true);
    return List.of(
        new PageMessage.Query(-1, new PageRequest("/p", FIELDS), SealedTicks.of(0, 7), -5),
        new PageMessage.Pending(2),
        new PageMessage.Grant(3, SealedTicks.of(9), 6, true),
        new PageMessage.Outcome(4, true, new RenderOutcome.Storable(page, 12), 7),
        new PageMessage.Outcome(
            5, false, new RenderOutcome.Failed(PageFailure.UPSTREAM_TIMEOUT), 0),
        new PageMessage.Outcome(6, false, new RenderOutcome.Abandoned(), 0),
        new PageMessage.Outcome(7, true, RenderOutcome.Unshared.WITHOUT_INPUTS, 0),
        new PageMessage.Outcome(7, true, new RenderOutcome.Unshared(List.of(), true), 0),
        new PageMessage.Purge(8, PurgeKeys.forTag("news"), 2, null),
        new PageMessage.Purge(
            8,
            PurgeKeys.forPath("/news"),
            0,
            new PageMessage.Intent(
                new Address("edge", 1),
                -7,
                PageMessage.Intent.Phase.ANSWER,
                60_000,
                List.of(PurgeKeys.forTag("news")))),
        new PageMessage.Purged(9, VERSION));
  }

  @ParameterizedTest
  @MethodSource("listMessages")
  void messageSurvivesTheWire(PageMessage message) {
    assertThat(WireCopies.copyMessage(message))
        .usingRecursiveComparison()
        .withStrictTypeChecking()
        .isEqualTo(message);
  }

  @Test
  void edgeCannotWriteAStoredKeyThroughAPurge() {
    assertThatThrownBy(() -> new PageMessage.Purge(1, "/prices/BTC-USD", 0, null))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void purgeKeyOfAPathFollowsThePlacementOfThePath() {
    Topology topology =
        new Topology(
            Collections.nCopies(2, List.of(new Address("origin", 1))),
            List.of(),
            key -> key.startsWith("/pages/") ? 1 : 0);

    assertThat(topology.getShard(PurgeKeys.forPath("/pages/a"))).isEqualTo(1);
  }
}
