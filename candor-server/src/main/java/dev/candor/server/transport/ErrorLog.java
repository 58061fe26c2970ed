package dev.candor.server.transport;

import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts link errors and logs them, without repeating a warning at the rate of the redials. */
final class ErrorLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(MeshTransport.class);
  private static final int PERIOD_SWEEPS = Sweeps.fromSeconds(30);
  private static final int MAX_WARNINGS_PER_PERIOD = 16;

  private final String nodeName;
  private final MeshMetrics metrics;
  private final Set<String> recentWarnings = new HashSet<>();
  private int elapsedSweeps;

  ErrorLog(String nodeName, MeshMetrics metrics) {
    this.nodeName = nodeName;
    this.metrics = metrics;
  }

  void reportError(MeshError error, Object remoteAddress, String reason) {
    metrics.countError(error);
    // A reason can quote a peer, which must not be able to forge log lines.
    String line =
        ("Link between " + nodeName + " and " + remoteAddress + " failed: " + reason)
            .replaceAll("\\p{Cntrl}", "?");
    if (error != MeshError.BROKEN_CONNECTION
        && recentWarnings.size() < MAX_WARNINGS_PER_PERIOD
        && recentWarnings.add(line)) {
      LOGGER.warn("{}", line);
    } else {
      LOGGER.debug("{}", line);
    }
  }

  void onSweep() {
    if (++elapsedSweeps == PERIOD_SWEEPS) {
      elapsedSweeps = 0;
      recentWarnings.clear();
    }
  }
}
