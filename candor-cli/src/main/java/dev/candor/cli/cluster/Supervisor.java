package dev.candor.cli.cluster;

import dev.candor.cli.support.CommandException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Runs a list of node processes on this machine. None outlives it, and it restarts none by itself.
 */
public final class Supervisor implements AutoCloseable {
  private static final long STOP_TIMEOUT_SECONDS = 30;
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 4;
  private static final long RESPONSE_TIMEOUT_SECONDS = 120;
  private static final Duration RESTART_READY_TIMEOUT = Duration.ofSeconds(3);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final List<ProcessSpec> specs;
  private final Map<String, NodeProcess> processesByNode = new ConcurrentHashMap<>();
  private final Map<String, String> aliases = new ConcurrentHashMap<>();
  private volatile Consumer<NodeProcess> exitListener = _ -> {};
  private boolean closed;

  public Supervisor(List<ProcessSpec> specs) {
    this.specs = new CopyOnWriteArrayList<>(specs);
  }

  /**
   * Starts every process, a few per processor at a time, so that those already up are not starved.
   * The first process of several edges has seeds, so later ones start after it: edges that find no
   * seed all become gateways.
   */
  public void startAll() throws IOException {
    Semaphore permits = new Semaphore(2 * Runtime.getRuntime().availableProcessors());
    boolean hasStartedSeeds = false;
    for (ProcessSpec spec : specs) {
      permits.acquireUninterruptibly();
      requireAlive(getProcesses());
      CompletableFuture<Void> listening =
          sendRequest(startProcess(spec), SupervisorChannel.RELOAD_LINKS, "")
              .thenRun(permits::release);
      if (!hasStartedSeeds && spec.nodeNames().size() > 1) {
        listening.join();
        hasStartedSeeds = true;
      }
    }
  }

  /** Starts every process at once, and waits for them. Each has {@code --deferred-start}. */
  public void startAllDeferred(Duration timeout) throws IOException {
    for (ProcessSpec spec : specs) {
      startProcess(spec);
    }
    awaitReady(0, timeout);
  }

  /**
   * Waits until every node is ready.
   *
   * @param memberCount if positive, each edge must also know that many members and serve every
   *     shard
   */
  public void awaitReady(int memberCount, Duration timeout) {
    pollReady(getProcesses(), SupervisorChannel.CHECK_READY, Integer.toString(memberCount), timeout)
        .ifPresent(
            problem -> {
              throw new CommandException(
                  "the nodes are not ready after " + timeout.toSeconds() + " s: " + problem);
            });
  }

  public NodeProcess getProcess(String nodeName) {
    NodeProcess process = processesByNode.get(aliases.getOrDefault(nodeName, nodeName));
    if (process == null) {
      throw new CommandException(ClusterManifest.describeUnknownNode(nodeName));
    }
    return process;
  }

  /** Returns once the node listens and, unless a fault prevents that for 3 s, is ready. */
  public void startNode(String name) throws IOException {
    NodeProcess process = startProcess(getProcess(name).getSpec());
    if (process.getStoppedNodes().contains(name)) {
      startHostedNode(name);
      process.getStoppedNodes().remove(name);
      var _ =
          pollReady(
              List.of(process), SupervisorChannel.CHECK_NODE_READY, name, RESTART_READY_TIMEOUT);
    } else {
      var _ =
          pollReady(List.of(process), SupervisorChannel.CHECK_READY, "0", RESTART_READY_TIMEOUT);
    }
  }

  /** Starts one node of a running process, and returns once it listens. */
  public void startHostedNode(String name) {
    controlHostedNode(SupervisorChannel.START_NODE, name);
  }

  /** Returns whether a started edge serves every shard. Throws if its process has ended. */
  public boolean isServing(String edgeName) {
    NodeProcess process = getProcess(edgeName);
    requireAlive(List.of(process));
    return sendRequest(process, SupervisorChannel.CHECK_NODE_SERVING, edgeName)
        .join()
        .equals(SupervisorChannel.OK);
  }

  /** Ends one node and leaves its process running. Unless it {@code drains}, it crashes. */
  public void endHostedNode(String name, boolean drains) {
    controlHostedNode(drains ? SupervisorChannel.STOP_NODE : SupervisorChannel.KILL_NODE, name);
    getProcess(name).getStoppedNodes().add(name);
  }

  public void killNode(String name) throws IOException {
    getProcess(name).kill();
  }

  /** Sends SIGTERM, and returns once the node has drained and ended. */
  public void stopNode(String name) throws IOException {
    stopProcesses(List.of(getProcess(name)), STOP_TIMEOUT_SECONDS);
  }

  public void pauseNode(String name) throws IOException {
    getProcess(name).pause();
  }

  public void resumeNode(String name) throws IOException {
    getProcess(name).resume();
  }

  @Override
  public void close() throws IOException {
    synchronized (this) {
      closed = true;
    }
    exitListener = _ -> {};
    stopProcesses(getProcesses(), SHUTDOWN_TIMEOUT_SECONDS);
  }

  /** Starts a further process unless it runs, and returns once it listens. */
  void addProcess(ProcessSpec spec) throws IOException {
    if (!specs.contains(spec)) {
      specs.add(spec);
    }
    NodeProcess process = startProcess(spec);
    var _ = sendRequest(process, SupervisorChannel.RELOAD_LINKS, "").join();
    requireAlive(List.of(process));
  }

  /** Makes {@code alias} name the process of {@code nodeName}. */
  void setAlias(String alias, String nodeName) {
    aliases.put(alias, nodeName);
  }

  /** Drains {@code process}, and supervises it no more. */
  void removeProcess(NodeProcess process) throws IOException {
    stopProcesses(List.of(process), STOP_TIMEOUT_SECONDS);
    specs.remove(process.getSpec());
  }

  void setExitListener(Consumer<NodeProcess> listener) {
    exitListener = listener;
  }

  /**
   * Returns once every running node applies the link table. A paused node does so as it resumes.
   */
  void reloadLinks() {
    broadcastRequest(getProcesses(), SupervisorChannel.RELOAD_LINKS, "")
        .ifPresent(
            problem -> {
              throw new CommandException("the link rules are not in effect: " + problem);
            });
  }

  private void controlHostedNode(String request, String name) {
    NodeProcess process = getProcess(name);
    if (!process.isRunning()) {
      throw new CommandException("the process of " + name + " is not running");
    }
    String response = sendRequest(process, request, name).join();
    if (!response.equals(SupervisorChannel.OK)) {
      throw new CommandException(request + " " + name + " failed: " + response);
    }
  }

  private synchronized NodeProcess startProcess(ProcessSpec spec) throws IOException {
    if (closed) {
      throw new CommandException("the cluster is shutting down");
    }
    NodeProcess previous = processesByNode.get(spec.nodeNames().getFirst());
    if (previous != null) {
      previous.resume();
      if (previous.isAlive()) {
        return previous;
      }
    }
    NodeProcess process = new NodeProcess(spec, previous == null);
    spec.nodeNames().forEach(name -> processesByNode.put(name, process));
    var _ = process.onExit().thenRun(() -> exitListener.accept(process));
    return process;
  }

  private List<NodeProcess> getProcesses() {
    return specs.stream()
        .flatMap(spec -> Stream.ofNullable(processesByNode.get(spec.nodeNames().getFirst())))
        .toList();
  }

  /**
   * Returns what is still missing once that has not changed for {@code timeout}, so a node that
   * reports progress may take any time.
   */
  private static Optional<String> pollReady(
      List<NodeProcess> processes, String request, String argument, Duration timeout) {
    Optional<String> problem = broadcastRequest(processes, request, argument);
    long changedNanos = System.nanoTime();
    long printedNanos = changedNanos;
    requireAlive(processes);
    while (problem.isPresent() && System.nanoTime() - changedNanos < timeout.toNanos()) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      Optional<String> previousProblem = problem;
      problem = broadcastRequest(processes, request, argument);
      requireAlive(processes);
      long nowNanos = System.nanoTime();
      if (!problem.equals(previousProblem)) {
        changedNanos = nowNanos;
      }
      if (problem.isPresent() && nowNanos - printedNanos > PROGRESS_INTERVAL_NANOS) {
        System.err.println("Waiting: " + problem.get());
        printedNanos = nowNanos;
      }
    }
    return problem;
  }

  /** Returns the first response of a running process that is not OK. */
  private static Optional<String> broadcastRequest(
      List<NodeProcess> processes, String request, String argument) {
    var responses =
        processes.stream().map(process -> sendRequest(process, request, argument)).toList();
    for (int i = 0; i < processes.size(); i++) {
      NodeProcess process = processes.get(i);
      if (process.isRunning()
          && !responses.get(i).join().equals(SupervisorChannel.OK)
          && !process.isEnding()) {
        return Optional.of(responses.get(i).join() + "; see " + process.getSpec().logFile());
      }
    }
    return Optional.empty();
  }

  private static CompletableFuture<String> sendRequest(
      NodeProcess process, String request, String argument) {
    return process
        .sendRequest(request, argument)
        .completeOnTimeout(
            process.getName() + " does not respond", RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private static void requireAlive(List<NodeProcess> processes) {
    for (NodeProcess process : processes) {
      if (!process.isAlive()) {
        throw new CommandException(
            process.hasCrashed() ? process.describeExit() : process.getName() + " was stopped");
      }
    }
  }

  private static void stopProcesses(List<NodeProcess> processes, long timeoutSeconds)
      throws IOException {
    for (NodeProcess process : processes) {
      process.requestStop();
    }
    CompletableFuture.allOf(
            processes.stream().map(NodeProcess::onExit).toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> true)
        .completeOnTimeout(false, timeoutSeconds, TimeUnit.SECONDS)
        .join();
    for (NodeProcess process : processes) {
      process.kill();
    }
  }
}
