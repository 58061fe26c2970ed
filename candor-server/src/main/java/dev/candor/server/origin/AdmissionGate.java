package dev.candor.server.origin;

import dev.candor.core.origin.StampAuthority;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.http.Problem;
import dev.candor.server.store.CommitLog;
import dev.candor.server.store.ShardStore;
import dev.candor.server.store.StoreIdentity;
import dev.candor.server.transport.ClusterAdmission;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a leadership on only while the cluster admits this origin; see {@link ClusterAdmission}.
 */
final class AdmissionGate implements ShardStore.Listener, ClusterAdmission.IdStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdmissionGate.class);

  private final Executor meshThread;
  private final ClusterAdmission admission;
  private final StoreIdentity identity;
  private final ShardStore store;
  private final ShardStore.Listener next;
  private @Nullable Runnable leadershipStart;
  private boolean isStarted;

  AdmissionGate(
      NodeContext context, StoreIdentity identity, ShardStore store, ShardStore.Listener next) {
    this.store = store;
    this.next = next;
    this.identity = identity;
    meshThread = context.transport();
    admission = context.transport().getAdmission();
    admission.attachStore(this, context.config().origin().witnessWait(), this::updateLeadership);
  }

  @Override
  public long getClusterId() {
    return identity.getId(StoreIdentity.Field.CLUSTER_ID);
  }

  @Override
  public void saveClusterId(long clusterId) throws IOException {
    identity.saveIds(Map.of(StoreIdentity.Field.CLUSTER_ID, List.of(clusterId)));
  }

  @Override
  public boolean isPossiblyForeign() {
    return identity.isPossiblyForeign();
  }

  @Override
  public boolean hasQuorum() {
    return store.getLeaderIndex() != ShardStore.NO_LEADER;
  }

  @Override
  public void onLeadershipStarted(CommitLog log, StampAuthority authority) {
    setLeadership(() -> next.onLeadershipStarted(log, authority));
  }

  @Override
  public void onLeadershipEnded() {
    setLeadership(null);
  }

  /** Returns why this origin refuses all requests, or null. */
  @Nullable Problem findProblem() {
    String conflict = admission.getConflict();
    return conflict == null
        ? null
        : Problem.createRefusal(
            "cluster_conflict",
            "this origin's settings or data directory conflict with the cluster: " + conflict);
  }

  private void setLeadership(@Nullable Runnable start) {
    meshThread.execute(
        () -> {
          leadershipStart = start;
          updateLeadership();
        });
  }

  private void updateLeadership() {
    Runnable start = admission.isAdmitted() ? leadershipStart : null;
    if (start != null && !isStarted) {
      try {
        identity.saveOrigins();
      } catch (IOException e) {
        LOGGER.warn("The origins' addresses were not stored: {}", e.getMessage());
      }
      start.run();
    } else if (start == null && isStarted) {
      next.onLeadershipEnded();
    }
    isStarted = start != null;
  }
}
