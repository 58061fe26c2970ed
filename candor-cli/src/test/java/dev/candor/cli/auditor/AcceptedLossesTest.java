package dev.candor.cli.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.checker.CheckReport;
import dev.candor.checker.Item;
import dev.candor.checker.Promise;
import dev.candor.checker.Read;
import dev.candor.checker.Write;
import dev.candor.client.Version;
import dev.candor.core.causal.EpochChain;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rounds after the acknowledged write of a canary key with the body "last". */
class AcceptedLossesTest {
  private static final String KEY = "/audit/0";
  private static final Version WRITTEN = new Version(0, 1_000, 7);
  private static final Version RAISED = new Version(0, 2_000 + EpochChain.LOSS_JUMP_TICKS, 0);

  private final RoundChecker checker = new RoundChecker("/audit/");
  private long nowNanos;

  @BeforeEach
  void writeKey() {
    var write =
        new Write(
            0, 1, Write.Outcome.ACKNOWLEDGED, List.of(createItem(WRITTEN, "last")), List.of());
    var _ = checker.checkRound(List.of(KEY), List.of(write), List.of());
  }

  @Test
  void raisedVersionOfTheLastBodyIsNoViolation() {
    assertThat(countViolations(createItem(RAISED, "last"))).isEmpty();
    assertThat(countViolations(createItem(RAISED, "last"))).isEmpty();
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "earlier")
  void lostWriteIsOneViolationOfDurability(String body) {
    assertThat(countViolations(createItem(RAISED, body))).isEqualTo(Map.of(Promise.DURABILITY, 1L));
    assertThat(countViolations(createItem(RAISED, body))).isEmpty();
  }

  @Test
  void edgeThatMissesTheLossIsStale() {
    var _ = countViolations(createItem(RAISED, "earlier"));

    assertThat(countViolations(createItem(WRITTEN, "last"))).containsOnlyKeys(Promise.FRESHNESS);
  }

  @Test
  void otherUnwrittenVersionsStillViolateIntegrity() {
    assertThat(countViolations(createItem(new Version(0, 2_000, 0), "last")))
        .containsOnlyKeys(Promise.INTEGRITY);
    assertThat(countViolations(createItem(RAISED, "last"), createItem(RAISED, "other")))
        .containsOnlyKeys(Promise.INTEGRITY);
  }

  /** Checks a later round, in which two edges return each of {@code items}. */
  private Map<Promise, Long> countViolations(Item... items) {
    nowNanos += TimeUnit.SECONDS.toNanos(10);
    List<Read> reads =
        IntStream.range(0, 2 * items.length)
            .mapToObj(
                index ->
                    new Read(
                        "edge-" + index,
                        nowNanos,
                        nowNanos + index,
                        Read.Outcome.SERVED,
                        List.of(items[index / 2]),
                        List.of()))
            .toList();
    Map<Promise, CheckReport.Tally> tallies =
        checker.checkRound(List.of(KEY), List.of(), reads).toVerdict(null).promises();
    return tallies.entrySet().stream()
        .filter(entry -> entry.getValue().violationCount() > 0)
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().violationCount()));
  }

  private static Item createItem(Version version, String body) {
    return Item.of(KEY, version, body == null ? null : body.getBytes(StandardCharsets.UTF_8));
  }
}
