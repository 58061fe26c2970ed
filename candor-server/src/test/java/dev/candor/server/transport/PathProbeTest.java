package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PathProbeTest {
  private final PathProbe probe = new PathProbe();
  private long nowNanos;

  @Test
  void pingsThatAreLostWhileTcpWorksAreReportedOnce() {
    assertThat(countReports(100, 200, true)).isOne();
  }

  @Test
  void unreachablePeerIsNotReported() {
    assertThat(countReports(100, 200, false)).isZero();
    assertThat(countReports(5, 200, true)).isZero();
  }

  @Test
  void sessionThatIsIdleAfterAHealIsNotReported() {
    countReports(100, 200, false);
    assertThat(countReports(2, 60_000, true)).isZero();
  }

  private int countReports(int sendCount, long intervalMillis, boolean isConnected) {
    int reportCount = 0;
    for (int index = 0; index < sendCount; index++) {
      nowNanos += intervalMillis * 1_000_000;
      probe.recordSend(nowNanos);
      reportCount += probe.isBlocked() && probe.recordFallback(isConnected) ? 1 : 0;
    }
    return reportCount;
  }
}
