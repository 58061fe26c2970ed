package dev.candor.simulator.scenario;

import dev.candor.checker.CheckReport;
import dev.candor.checker.HistoryChecker;
import dev.candor.client.Version;
import dev.candor.core.fill.FillObserver;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.cluster.Cluster;
import dev.candor.simulator.cluster.SimulatedEdge;
import java.util.function.Consumer;

/** Checks a measurement's operations against the promises. It records no fault as an excuse. */
public final class CheckedClient {
  private final HistoryChecker checker = new HistoryChecker();
  private final RecordingClient client;

  /** Passes the cluster's fills on to {@code fillObserver}. */
  public CheckedClient(Cluster cluster, FillObserver fillObserver) {
    client = new RecordingClient(cluster, checker);
    cluster.setFillObserver(
        (region, key, version, result, reason) -> {
          client.getFillRecorder().onFill(region, key, version, result, reason);
          fillObserver.onFill(region, key, version, result, reason);
        });
  }

  public void writeKeys(WriteRequest request, Consumer<Version> onAcknowledged) {
    client.writeKeys(request.changes(), request.after(), onAcknowledged);
  }

  public void readKeys(SimulatedEdge edge, ReadRequest request, Consumer<ReadResult> callback) {
    client.readThrough(
        (_, recorder) -> edge.readKeys(request, recorder.andThen(callback)),
        edge,
        request,
        _ -> {});
  }

  public CheckReport checkHistory() {
    client.completeHistory();
    return checker.check();
  }
}
