package dev.candor.core.origin.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import dev.candor.core.fill.log.LogRecord;
import dev.candor.core.fill.log.LogSender;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ValueLogSearchTest {
  private final ValueLog log = new ValueLog(new LogSender(0, 1, _ -> {}));

  @Test
  void visitsTheEntriesAfterACursorInsideOneAppend() {
    // Each entry takes a segment.
    Value value = new Value(new Version(0, 1, 0), "", new byte[LogSender.MAX_FRAGMENT_BYTES - 100]);
    List<Fill> fills =
        IntStream.rangeClosed(1, 3)
            .mapToObj(key -> new Fill("/" + key, new ShardReader.StoredVersion(1, value, 1), false))
            .toList();
    log.append(LogRecord.Kind.PUSH, new Position(new Lineage(1, 0, 0), 1), fills, 0);

    assertThat(listEntries(1, _ -> true)).containsExactly("/2 at 2", "/3 at 3");
    assertThat(listEntries(0, hash -> hash == "/1".hashCode())).containsExactly("/1 at 1");
    assertThat(listEntries(3, _ -> true)).isEmpty();
  }

  private List<String> listEntries(long cursor, IntPredicate keyHashFilter) {
    List<String> entries = new ArrayList<>();
    log.forEachAfter(
        cursor,
        keyHashFilter,
        (fill, end) -> {
          assertThat(fill.isBodyOmitted()).isTrue();
          entries.add(fill.key() + " at " + end);
        });
    return entries;
  }
}
