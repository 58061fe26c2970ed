package dev.candor.cli.cluster;

import dev.candor.cli.support.CommandException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a supervised JVM, with the supervisor's side of the {@link SupervisorChannel}. */
public final class NodeProcess {
  private static final int LOG_TAIL_LINES = 10;

  /** Stops a process until this script's input ends, which it also does if the supervisor dies. */
  private static final String PAUSE_SCRIPT =
      "trap '' HUP INT TERM PIPE; kill -STOP \"$1\"; echo; read -r line; kill -CONT \"$1\"";

  private final ProcessSpec spec;
  private final Process process;
  private final Map<String, CompletableFuture<String>> pendingResponses = new ConcurrentHashMap<>();
  private final Set<String> stoppedNodes = ConcurrentHashMap.newKeySet();
  private long requestCount;
  private volatile @Nullable Process pauser;
  private volatile boolean exitRequested;

  NodeProcess(ProcessSpec spec, boolean isFirstStart) throws IOException {
    this.spec = spec;
    List<String> command = new ArrayList<>(spec.arguments());
    command.add("--supervised");
    if (isFirstStart) {
      command.add("--first-start");
    }
    Files.createDirectories(Objects.requireNonNull(spec.logFile().toAbsolutePath().getParent()));
    ProcessBuilder builder =
        createBuilder(command)
            .redirectError(ProcessBuilder.Redirect.appendTo(spec.logFile().toFile()));

    builder
        .environment()
        .merge(
            "CANDOR_JAVA_OPTS",
            String.join(" ", spec.javaOptions()),
            (inherited, own) -> own + " " + inherited);
    process = builder.start();
    Thread.ofPlatform().daemon().name("output-" + getName()).start(this::readOutput);
  }

  /** Prepares {@code candor} with {@code arguments}, on this JVM's release. */
  static ProcessBuilder createBuilder(List<String> arguments) {
    String launcher =
        Objects.requireNonNull(
            System.getProperty("candor.launcher"),
            "the system property candor.launcher must name bin/candor");
    ProcessBuilder builder =
        new ProcessBuilder(Stream.concat(Stream.of(launcher), arguments.stream()).toList());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder;
  }

  public long getPid() {
    return process.pid();
  }

  /** Returns {@code running}, {@code paused} or {@code stopped}. */
  public String getState(String nodeName) {
    if (stoppedNodes.contains(nodeName)) {
      return "stopped";
    }
    return isRunning() ? "running" : isAlive() ? "paused" : "stopped";
  }

  /** Returns the mutable set of the nodes that were ended while this process runs on. */
  Set<String> getStoppedNodes() {
    return stoppedNodes;
  }

  ProcessSpec getSpec() {
    return spec;
  }

  String getName() {
    return spec.nodeNames().getFirst();
  }

  boolean isAlive() {
    return process.isAlive();
  }

  boolean isRunning() {
    return isAlive() && pauser == null;
  }

  boolean hasCrashed() {
    return !isAlive() && !exitRequested && process.exitValue() != 0;
  }

  boolean isEnding() {
    return exitRequested || !isAlive();
  }

  CompletableFuture<Process> onExit() {
    return process.onExit();
  }

  /** Sends {@code request}. If the process ends first, the response says so. */
  synchronized CompletableFuture<String> sendRequest(String request, String argument) {
    CompletableFuture<String> response = new CompletableFuture<>();
    String requestId = Long.toString(requestCount++);
    pendingResponses.put(requestId, response);
    try {
      process
          .outputWriter()
          .append(String.join(" ", requestId, request, argument))
          .append('\n')
          .flush();
    } catch (IOException _) {
      response.complete(getName() + " has ended");
    }
    return response;
  }

  synchronized void pause() throws IOException {
    if (!isAlive()) {
      throw new CommandException(getName() + " is not running");
    }
    if (pauser == null) {
      Process script =
          new ProcessBuilder("sh", "-c", PAUSE_SCRIPT, "candor-pause", Long.toString(getPid()))
              .start();
      pauser = script;
      var _ = script.getInputStream().read();
    }
  }

  synchronized void resume() throws IOException {
    Process script = pauser;
    if (script != null) {
      script.getOutputStream().close();
      script.onExit().join();
      pauser = null;
    }
  }

  /**
   * Sends SIGTERM. Unlike {@link Process#destroy}, this leaves the node's input open while it
   * drains.
   */
  void requestStop() throws IOException {
    exitRequested = true;
    process.toHandle().destroy();
    resume();
  }

  /** Sends SIGKILL, and waits until the process has ended. */
  void kill() throws IOException {
    exitRequested = true;
    process.toHandle().destroyForcibly();
    resume();
    onExit().join();
  }

  String describeExit() {
    String summary =
        getName() + " exited with code " + process.exitValue() + "; see " + spec.logFile();
    try (Stream<String> lines = Files.lines(spec.logFile())) {
      Deque<String> tail = new ArrayDeque<>();
      lines
          .filter(line -> !line.startsWith("\t"))
          .forEach(
              line -> {
                tail.add(line);
                if (tail.size() > LOG_TAIL_LINES) {
                  tail.remove();
                }
              });
      return summary + ", which ends:\n  " + String.join("\n  ", tail);
    } catch (IOException | UncheckedIOException _) {
      return summary;
    }
  }

  /** The JVM prints thread dumps and crash reports on standard output; they belong in the log. */
  private void readOutput() {
    try (BufferedReader output = process.inputReader()) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        int index = line.indexOf(SupervisorChannel.RESPONSE_PREFIX);
        if (index >= 0) {
          String[] fields =
              line.substring(index + SupervisorChannel.RESPONSE_PREFIX.length()).split(" ", 2);
          Objects.requireNonNull(pendingResponses.remove(fields[0])).complete(fields[1]);
        } else {
          Files.writeString(spec.logFile(), line + "\n", StandardOpenOption.APPEND);
        }
      }
    } catch (IOException e) {
      System.err.println("candor: cannot copy the output of " + getName() + ": " + e);
    }
    onExit().join();
    pendingResponses.values().forEach(response -> response.complete(getName() + " has ended"));
  }
}
