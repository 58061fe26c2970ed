package dev.candor.core.fill;

import dev.candor.core.causal.CausalState;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Rendezvous;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Numbers an edge's queries, and batches those of one poll by destination. */
final class QueryOutbox {
  private static final int MAX_BATCH_SIZE = 256;

  private record Route(Address address, int shard, FillMessage.Target target) {}

  private final String region;
  private final Network network;
  private final CausalState state;
  private final Map<Route, List<FillQuery>> batches = new LinkedHashMap<>();
  private long nextQueryId;

  QueryOutbox(Peer self, Network network, CausalState state) {
    this.region = self.region();
    this.network = network;
    this.state = state;
    // A random start keeps a replayed answer to an earlier run from matching a query of this one.
    this.nextQueryId = Rendezvous.computeWeight(self.address(), self.bootId());
  }

  long allocateQueryId() {
    return nextQueryId++;
  }

  void add(Address address, int shard, FillMessage.Target target, FillQuery query) {
    Route route = new Route(address, shard, target);
    List<FillQuery> batch = batches.computeIfAbsent(route, key -> new ArrayList<>());
    batch.add(query);
    if (batch.size() == MAX_BATCH_SIZE) {
      batches.remove(route);
      sendBatch(route, batch);
    }
  }

  void flush() {
    if (!batches.isEmpty()) {
      batches.forEach(this::sendBatch);
      batches.clear();
    }
  }

  private void sendBatch(Route route, List<FillQuery> batch) {
    long epoch = state.getStream(route.shard).getWitness().lineage().epoch();
    network.send(
        route.address,
        new FillMessage.Request(route.shard, route.target, region, epoch, null, batch));
  }
}
