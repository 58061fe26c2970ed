package dev.candor.server.origin;

import dev.candor.core.origin.StampAuthority;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.http.Problem;
import dev.candor.server.replication.ShardMembers;
import dev.candor.server.store.CommitLog;
import dev.candor.server.store.ShardStore;
import dev.candor.server.store.StoreBootstrap;
import dev.candor.server.transport.ClusterAdmission;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a leadership on only while the cluster admits this origin; see {@link ClusterAdmission}
 * and {@link ShardMembers#findLaterVoters}.
 */
final class AdmissionGate implements ShardStore.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdmissionGate.class);

  private final Executor meshThread;
  private final ClusterAdmission admission;
  private final StoreBootstrap bootstrap;
  private final ShardMembers members;
  private final ShardStore.Listener next;
  private @Nullable Runnable leadershipStart;
  private boolean isStarted;
  private volatile @Nullable String laterVoters;

  AdmissionGate(
      NodeContext context,
      StoreBootstrap bootstrap,
      ShardMembers members,
      ShardStore.Listener next) {
    this.members = members;
    this.next = next;
    this.bootstrap = bootstrap;
    meshThread = context.transport();
    admission = context.transport().getAdmission();
    admission.enableProbes(
        bootstrap.getIdentity().isNew(), bootstrap.hasChangedOrigins(), this::updateLeadership);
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
    conflict = conflict == null ? laterVoters : conflict;
    return conflict == null
        ? null
        : Problem.createRefusal(
            "cluster_conflict",
            "this origin's settings or data directory conflict with the cluster: " + conflict);
  }

  /** Follows {@link ShardMembers#findLaterVoters}. Runs on the mesh thread. */
  void checkMembers() {
    String reason = members.findLaterVoters();
    boolean isChanged = (reason == null) != (laterVoters == null);
    laterVoters = reason;
    if (isChanged) {
      if (reason != null) {
        LOGGER.error("Refusing all requests: {}", reason);
      }
      updateLeadership();
    }
  }

  private void setLeadership(@Nullable Runnable start) {
    meshThread.execute(
        () -> {
          leadershipStart = start;
          updateLeadership();
        });
  }

  private void updateLeadership() {
    if (admission.isConfirmed()) {
      try {
        bootstrap.saveConfirmation();
      } catch (IOException e) {
        LOGGER.warn("The origins' addresses were not stored: {}", e.getMessage());
      }
    }
    Runnable start = admission.isAdmitted() && laterVoters == null ? leadershipStart : null;
    if (start != null && !isStarted) {
      start.run();
    } else if (start == null && isStarted) {
      next.onLeadershipEnded();
    }
    isStarted = start != null;
  }
}
