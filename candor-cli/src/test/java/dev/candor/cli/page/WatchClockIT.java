package dev.candor.cli.page;

import static dev.candor.cli.page.WebApplicationIT.writeText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.cli.Browser;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.SeparateEdge;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The heartbeats of an edge process whose clocks libfaketime slews, as NTP can. */
@Timeout(60)
class WatchClockIT {
  private static final Map<String, String> FAST_CLOCKS =
      Map.of(
          "LD_PRELOAD", "/usr/$LIB/faketime/libfaketime.so.1",
          "FAKETIME", "+0 x1.08",
          "FAKETIME_FORCE_MONOTONIC_FIX", "0");

  @Test
  void heartbeatsCountRealTimeWhileTheClockIsSlewed(@TempDir Path directory) throws Exception {
    Browser.findProgram("faketime");
    try (var cluster =
            LocalCluster.start(directory, "--regions=1", "--edges-per-region=1", "--shards=1");
        var edge = SeparateEdge.start(cluster, "region: slewed", FAST_CLOCKS);
        var socket = new Socket(InetAddress.getLoopbackAddress(), edge.getHttpPort());
        var events = new Scanner(socket.getInputStream(), StandardCharsets.UTF_8)) {
      edge.get("/_candor/snapshot?key=/a");
      long startNanos = System.nanoTime();
      writeText(socket, "GET /_candor/watch?checks_age&key=/a HTTP/1.0\r\nHost: localhost\r\n\r\n");
      for (long sentAtMillis = 0; sentAtMillis < 2_500; ) {
        assertThat(events.findWithinHorizon("\"sent_at_ms\":([0-9]+)}", 0)).isNotNull();
        sentAtMillis = Long.parseLong(events.match().group(1));
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        // Clients allow 0.1% of drift.
        assertThat(sentAtMillis).isLessThanOrEqualTo(elapsedMillis + elapsedMillis / 1_000);
      }
    }
  }
}
