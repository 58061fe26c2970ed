package dev.candor.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.cluster.HostCounters.ThreadId;
import dev.candor.bench.cluster.HostCounters.ThreadTimes;
import dev.candor.bench.cluster.HostUsage.Group;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HostUsageTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void threadsOfOneNameAreSummedAndNewThreadsCountFromZero() {
    HostCounters before =
        createCounters(
            0, Map.of(new ThreadId(7, 8), parseThread("mesh-2-1", 100, 50, "0 0 10")), 1000);
    HostCounters after =
        createCounters(
            2 * SECOND_NANOS,
            Map.of(
                new ThreadId(7, 0),
                parseThread("java", 300, 100, ""),
                new ThreadId(7, 8),
                parseThread("mesh-2-1", 200, 70, "0 3000000000 210"),
                new ThreadId(7, 9),
                parseThread("mesh-15-1", 60, 20, "0 1000000000 100"),
                new ThreadId(7, 10),
                parseThread("C2 (Compiler)", 10, 0, "0 0 2")),
            9000);

    HostUsage usage = HostUsage.compute(before, after);

    assertThat(usage.processes()).containsExactly(new Group("edge", 2, 0.5, 0, 0));
    assertThat(usage.threads())
        .containsExactly(
            new Group("edge/mesh", 1, 0.2, 2, 150), new Group("edge/C2 (Compiler)", 0.05, 0, 0, 1));
    assertThat(usage.network()).isEqualTo(Map.of("eth0_packets_received", 4000L));
  }

  @Test
  void candorProcessIsNamedByItsSubcommand() {
    assertThat(
            HostCounters.findSubcommand(
                String.join("\0", "java", "-Xmx1g", "dev.candor.cli.Main", "origin", "--shard=1")))
        .contains("origin");
    assertThat(HostCounters.findSubcommand("sleep\0infinity")).isEmpty();
  }

  @Test
  void snmpValuesAreKeyedByProtocolAndName() {
    assertThat(HostCounters.parseSnmp("Tcp: MaxConn OutSegs\nTcp: -1 12\nUdp: NoPorts\nUdp: 3\n"))
        .isEqualTo(Map.of("Tcp:MaxConn", -1L, "Tcp:OutSegs", 12L, "Udp:NoPorts", 3L));
  }

  private static ThreadTimes parseThread(
      String name, int userJiffies, int systemJiffies, String schedstat) {
    return HostCounters.parseThread(
        "edge",
        "8 (%s) S 1 7 7 0 -1 4194368 9 0 0 0 %d %d 0 0 20"
            .formatted(name, userJiffies, systemJiffies),
        schedstat);
  }

  private static HostCounters createCounters(
      long timeNanos, Map<ThreadId, ThreadTimes> threads, int packetCount) {
    String devices =
        "header\nheader\n  eth0:5 %d 0 0 0 0 0 0 6 7 0 0 0 0 0 0\n".formatted(packetCount);
    return new HostCounters(
        timeNanos, MachineTimes.ZERO, threads, HostCounters.parseDevices(devices), 0);
  }
}
