package dev.candor.server.transport;

/**
 * The unit of the transport's timeouts: one run of its periodic maintenance. Counting runs rather
 * than time keeps a node that was itself paused from timing out its peers.
 */
final class Sweeps {
  static final int INTERVAL_MILLIS = 250;

  private Sweeps() {}

  static int fromSeconds(int seconds) {
    return seconds * (1_000 / INTERVAL_MILLIS);
  }
}
