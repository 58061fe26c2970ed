package dev.candor.server.postgres;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The standbys that have been connected to the primary on its timeline. A promotion ends the WAL
 * receiver, so a standby that acknowledges a commit was not promoted before it. Thread-safe.
 *
 * <p>A standby's identity is its {@code application_name}. Two connections with one name are two
 * standbys only if the older one acknowledges WAL from after the newer one appeared. Otherwise the
 * standby has reconnected, and the older one awaits {@code wal_sender_timeout}.
 */
final class ConnectedStandbys {
  /** A row of {@code pg_stat_replication}. {@code writeLsn} is 0 if the role may not see it. */
  record Sender(int pid, String name, long writeLsn, long primaryLsn) {}

  private final List<String> expectedNames;
  private final Map<Integer, Long> appearanceLsnsByPid = new HashMap<>();
  private List<Sender> senders = List.of();

  ConnectedStandbys(List<String> storedNames) {
    expectedNames = new ArrayList<>(storedNames);
  }

  /** {@code current} has the oldest first. */
  synchronized void recordSenders(List<Sender> current) {
    senders = current;
    appearanceLsnsByPid.keySet().retainAll(current.stream().map(Sender::pid).toList());
    for (int index = 0; index < current.size(); index++) {
      Sender sender = current.get(index);
      long appearanceLsn = appearanceLsnsByPid.computeIfAbsent(sender.pid, _ -> sender.primaryLsn);
      long olderCount = countAcknowledging(current.subList(0, index), sender.name, appearanceLsn);
      if (Collections.frequency(expectedNames, sender.name) <= olderCount) {
        expectedNames.add(sender.name);
      }
    }
  }

  /**
   * Records that a host of the URL has changed its name.
   *
   * @return false if the call must be repeated, because its connections have not both changed yet
   */
  synchronized boolean renameStandby(String oldName, String newName) {
    Sender renamed =
        senders.stream().filter(sender -> sender.name.equals(newName)).findFirst().orElse(null);
    int expectedCount = Collections.frequency(expectedNames, oldName);
    if (renamed == null) {
      return false;
    } else if (countAcknowledging(senders, oldName, -1) < expectedCount) {
      return expectedNames.remove(oldName);
    }
    // If all of them are live, the host cascaded from another standby.
    long appearanceLsn = Objects.requireNonNull(appearanceLsnsByPid.get(renamed.pid));
    return countAcknowledging(senders, oldName, appearanceLsn) >= expectedCount;
  }

  /** Returns one name for each standby. */
  synchronized List<String> getExpectedNames() {
    return List.copyOf(expectedNames);
  }

  /** Returns the name of a standby that has acknowledged no WAL after {@code lsn}, or null. */
  synchronized @Nullable String findMissingName(long lsn) {
    return expectedNames.stream()
        .filter(
            name ->
                countAcknowledging(senders, name, lsn) < Collections.frequency(expectedNames, name))
        .findFirst()
        .orElse(null);
  }

  private static long countAcknowledging(List<Sender> candidates, String name, long lsn) {
    return candidates.stream()
        .filter(sender -> sender.name.equals(name) && sender.writeLsn > lsn)
        .count();
  }
}
