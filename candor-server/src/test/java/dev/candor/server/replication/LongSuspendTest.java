package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two replicas resume while the third, which may have the only copy of a write, is down. */
class LongSuspendTest extends ReplicaCluster {
  @Test
  void replicasThatMayBeRestoredWaitForTheThird() throws Exception {
    Replica former = write(1, 10);
    waitUntilApplied();
    former.stop();
    List<Replica> resumed = replicas.stream().filter(replica -> !replica.equals(former)).toList();
    try {
      wallOffsetMillis = Duration.ofMinutes(2).toMillis();
      await()
          .atMost(TIMEOUT)
          .until(() -> resumed.stream().noneMatch(replica -> replica.store.isCurrent()));
      await()
          .during(Duration.ofSeconds(2))
          .atMost(TIMEOUT)
          .until(() -> resumed.stream().allMatch(replica -> replica.log == null));
    } finally {
      former.start();
    }
    write(2, 10);
    assertThat(read(1)).hasSize(10);
  }

  @Test
  void stepsThatCancelEachOtherNeedNoThirdReplica() throws Exception {
    Replica former = write(1, 10);
    waitUntilApplied();
    former.stop();
    try {
      int batch = 1;
      for (int offsetSeconds : List.of(40, 0, 40)) {
        wallOffsetMillis = Duration.ofSeconds(offsetSeconds).toMillis();
        write(++batch, 10);
      }
      assertThat(read(1)).hasSize(10);
    } finally {
      former.start();
    }
  }

  @Test
  void shortSuspendNeedsNoThirdReplica() throws Exception {
    Replica former = write(1, 10);
    waitUntilApplied();
    former.stop();
    try {
      wallOffsetMillis = Duration.ofSeconds(30).toMillis();
      write(2, 10);
      assertThat(read(1)).hasSize(10);
    } finally {
      former.start();
    }
  }
}
