package dev.candor.bench.scenario;

import java.io.IOException;

/** Applies faults to the cluster. Each method returns once its fault is in effect. */
public interface FaultInjector {
  /** What can be done to a node's process. {@code STOP} is a graceful shutdown. */
  enum Action {
    KILL,
    STOP,
    START,
    PAUSE,
    RESUME
  }

  void applyAction(Action action, String nodeName) throws IOException, InterruptedException;

  /** Kills, stops or starts one edge, and leaves the other edges of its process running. */
  void applyActionInProcess(Action action, String edgeName)
      throws IOException, InterruptedException;

  void partitionRegion(String region) throws IOException, InterruptedException;

  /** Cuts both directions between a node and all others, until {@link #healLinks}. */
  void isolateNode(String nodeName) throws IOException, InterruptedException;

  void healLinks() throws IOException, InterruptedException;
}
