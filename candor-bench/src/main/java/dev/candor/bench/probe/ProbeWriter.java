package dev.candor.bench.probe;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.http.Exchange;
import dev.candor.bench.http.Response;
import dev.candor.bench.summary.Acknowledgement;
import dev.candor.bench.summary.Acknowledgements;
import dev.candor.bench.summary.Latency;
import dev.candor.bench.workload.ClientThread;
import dev.candor.bench.workload.Failover;
import dev.candor.bench.workload.KeySpace;
import dev.candor.bench.workload.RunPlan;
import dev.candor.checker.Item;
import java.time.Duration;
import java.util.List;

/** Writes the probes of one worker's shards. */
public record ProbeWriter(RunPlan plan, List<Probe> probes, Acknowledgements acknowledgements) {
  private static final Duration LEADER_SEARCH_INTERVAL = Duration.ofMillis(50);

  /**
   * Schedules the writes. {@code thread} must be otherwise idle: noticing an acknowledgement late
   * would shorten the window.
   */
  public void startWrites(ClientThread thread) {
    List<Endpoint> shards = thread.loop().createShardEndpoints(plan.cluster(), 1);
    for (int shard : plan.assignment().shards()) {
      // Opens the connection and finds the leader, without writing a key that anything reads.
      String key = KeySpace.findKey("/bench/unread/", shard, shards.size());
      Runnable findLeader =
          () -> {
            var _ = thread.loop().sendRequest(shards.get(shard), "PUT", key, new byte[] {'1'});
          };
      findLeader.run();
      for (Failover failover : plan.failovers()) {
        Interval interval = failover.interval();
        for (long timeNanos = interval.startNanos();
            failover.shards().contains(shard) && timeNanos < interval.endNanos();
            timeNanos += LEADER_SEARCH_INTERVAL.toNanos()) {
          thread.loop().scheduleAt(timeNanos, findLeader);
        }
      }
    }
    for (Probe probe : probes) {
      if (plan.assignment().shards().contains(probe.shard())) {
        thread
            .loop()
            .scheduleAt(
                probe.writeNanos(), () -> writeProbe(probe, shards.get(probe.shard()), thread));
      }
    }
  }

  private void writeProbe(Probe probe, Endpoint shard, ClientThread thread) {
    long invokedNanos = thread.loop().getNanos();
    shard.submit(
        new Exchange("PUT", probe.key(), null, probe.value()) {
          @Override
          protected void onResponse(Response response, long nowNanos) {
            if (probe.isMeasured() && response.isAcknowledged()) {
              acknowledgements.add(
                  new Acknowledgement(
                      Acknowledgement.Kind.PROBE,
                      probe.index(),
                      probe.shard(),
                      response.getVersion().tick(),
                      probe.writeNanos(),
                      nowNanos));
            }
            if (probe.isMeasured()) {
              thread
                  .summary()
                  .recordLatency(
                      Latency.PROBE_WRITE,
                      response.isAcknowledged()
                          ? nowNanos - probe.writeNanos()
                          : ClientLoop.TIMEOUT_NANOS);
            }
            thread
                .history()
                .recordWrite(
                    List.of(Item.of(probe.key(), null, probe.value())),
                    null,
                    new Interval(invokedNanos, nowNanos),
                    response);
          }
        });
  }
}
