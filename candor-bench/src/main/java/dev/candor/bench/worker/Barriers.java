package dev.candor.bench.worker;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The points after the load at which all workers wait for each other. */
public interface Barriers {
  /**
   * Returns once every worker's load has ended and this one has all their acknowledgements.
   *
   * @param historyUrl where this worker serves its writes and faults; null if it has none
   * @return those URLs of all workers
   */
  List<URI> awaitFinished(@Nullable URI historyUrl) throws IOException, InterruptedException;

  /** Returns once no worker needs another's history any more. */
  void awaitDownloaded() throws IOException, InterruptedException;
}
