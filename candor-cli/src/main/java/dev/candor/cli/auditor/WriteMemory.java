package dev.candor.cli.auditor;

import dev.candor.checker.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** For each canary key, the earlier writes whose value an edge may still rightly serve. */
final class WriteMemory {
  /** Exceeds the 15 s within which a write with an unknown outcome may take effect. */
  private static final long LATE_WRITE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final Map<String, List<Write>> writesByKey = new HashMap<>();

  void addWrite(Write write) {
    List<Write> writes =
        writesByKey.computeIfAbsent(write.items().getFirst().key(), _ -> new ArrayList<>(1));
    if (write.outcome() == Write.Outcome.ACKNOWLEDGED) {
      writes.removeIf(
          earlier ->
              earlier.outcome() == Write.Outcome.ACKNOWLEDGED
                  || write.invokedNanos() - earlier.completedNanos() > LATE_WRITE_NANOS);
    }
    if (write.outcome() != Write.Outcome.REJECTED) {
      writes.add(write);
    }
  }

  List<Write> listWrites(List<String> keys) {
    return keys.stream().flatMap(key -> writesByKey.getOrDefault(key, List.of()).stream()).toList();
  }
}
