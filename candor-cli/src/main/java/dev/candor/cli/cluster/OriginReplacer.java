package dev.candor.cli.cluster;

import dev.candor.cli.support.CommandException;
import dev.candor.cli.support.JsonFiles;
import dev.candor.server.admin.ResourceStack;
import dev.candor.server.config.ClusterId;
import dev.candor.server.config.Ports;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves a local cluster's origins as an operator would, with {@code candor shard}. Running nodes
 * keep their settings. Thread-safe.
 */
final class OriginReplacer implements AutoCloseable {
  private static final String FILE_NAME = "replacements.json";

  /**
   * One move. It is stored before it begins, and a repeated command or the next start completes it.
   *
   * @param processName see {@link ClusterPlan.Node#processName}
   */
  record Replacement(String name, String processName, int meshPort, boolean isComplete) {}

  private final ClusterOptions options;
  private final ClusterPlan plan;
  private final Path file;
  private final List<Replacement> replacements = new ArrayList<>();
  private final ResourceStack reservations = new ResourceStack();
  private @Nullable Supervisor supervisor;
  private @Nullable LinkFaults links;
  private @Nullable ClusterId clusterId;

  /** Applies the completed moves of earlier runs to {@code plan}. */
  OriginReplacer(ClusterOptions options, ClusterPlan plan) throws IOException {
    this.options = options;
    this.plan = plan;
    file = options.getDataDirectory().resolve(FILE_NAME);
    if (Files.exists(file)) {
      replacements.addAll(List.of(JsonFiles.read(file, Replacement[].class)));
    }
    replacements.stream()
        .filter(Replacement::isComplete)
        .forEach(done -> plan.replaceOrigin(createNode(done)));
    for (Replacement replacement : replacements) {
      if (!replacement.isComplete
          || getOrigin(replacement.name).processName().equals(replacement.processName)) {
        PortReservation ports = PortReservation.tryReserve(replacement.meshPort, 1);
        if (ports == null) {
          reservations.close();
          throw new CommandException(
              "%s needs its %d ports from %d on, but one is in use"
                  .formatted(replacement.name, Ports.PORTS_PER_NODE, replacement.meshPort));
        }
        reservations.push(ports);
      }
    }
  }

  /** Takes the started processes, and completes the moves that were interrupted. */
  synchronized void start(Supervisor started, LinkFaults linkFaults, ClusterId id)
      throws IOException {
    supervisor = started;
    links = linkFaults;
    clusterId = id;
    plan.listOrigins().forEach(origin -> started.setAlias(origin.name(), origin.processName()));
    for (Replacement replacement : List.copyOf(replacements)) {
      if (!replacement.isComplete) {
        completeReplacement(replacement);
      }
    }
  }

  synchronized void replaceOrigin(String name) throws IOException {
    var _ = getOrigin(name);
    List<Replacement> earlier =
        replacements.stream().filter(replacement -> replacement.name.equals(name)).toList();
    if (earlier.isEmpty() || earlier.getLast().isComplete) {
      int meshPort = reservations.push(PortReservation.reserve(1)).getMeshPort(0);
      replacements.add(new Replacement(name, name + "." + (earlier.size() + 1), meshPort, false));
      JsonFiles.write(file, replacements);
      completeReplacement(replacements.getLast());
    } else {
      completeReplacement(earlier.getLast());
    }
  }

  @Override
  public void close() {
    reservations.close();
  }

  private void completeReplacement(Replacement replacement) throws IOException {
    Supervisor processes = Objects.requireNonNull(supervisor);
    ClusterPlan.Node predecessor = getOrigin(replacement.name);
    ClusterPlan.Node successor = createNode(replacement);
    Objects.requireNonNull(links).addOrigin(successor);
    processes.reloadLinks();
    processes.addProcess(plan.prepareSuccessor(successor));
    runShardCommand("add-replica", successor, predecessor, successor);
    runShardCommand("remove-replica", predecessor, predecessor, successor);
    replacements.set(
        replacements.indexOf(replacement),
        new Replacement(replacement.name, replacement.processName, replacement.meshPort, true));
    JsonFiles.write(file, replacements);
    NodeProcess former = processes.getProcess(predecessor.processName());
    plan.completeSuccession(successor, Objects.requireNonNull(clusterId));
    processes.setAlias(successor.name(), successor.processName());
    processes.removeProcess(former);
  }

  /** Asks the predecessor last among the members, since an earlier attempt may have removed it. */
  private void runShardCommand(
      String name,
      ClusterPlan.Node subject,
      ClusterPlan.Node predecessor,
      ClusterPlan.Node successor)
      throws IOException {
    Stream<ClusterPlan.Node> others =
        plan.listOrigins().stream()
            .filter(
                origin ->
                    Objects.equals(origin.shard(), successor.shard())
                        && !origin.equals(predecessor));
    String urls =
        Stream.concat(others, Stream.of(predecessor, successor))
            .filter(
                origin ->
                    Objects.requireNonNull(supervisor).getProcess(origin.processName()).isRunning())
            .map(origin -> origin.getUrl(Ports.ADMIN_OFFSET, options.secure).toString())
            .collect(Collectors.joining(","));
    List<String> arguments =
        new ArrayList<>(List.of("shard", name, subject.getAddress(0).toString(), "--url=" + urls));
    if (options.secure) {
      ClusterCredentials credentials = new ClusterCredentials(options.getDataDirectory());
      arguments.addAll(
          List.of(
              "--ca-file=" + credentials.getCaFile(),
              "--token-file=" + credentials.getTokenFile()));
    }
    Process command =
        NodeProcess.createBuilder(arguments)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    String errors = new String(command.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
    if (command.onExit().join().exitValue() != 0) {
      throw new CommandException(
          "%s is not replaced yet; repeat the command. %s"
              .formatted(successor.name(), errors.strip()));
    }
  }

  private ClusterPlan.Node getOrigin(String name) {
    return plan.listOrigins().stream()
        .filter(origin -> origin.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new CommandException(
                    "no origin is named '"
                        + name
                        + "'; "
                        + ClusterManifest.FILE_NAME
                        + " lists the names"));
  }

  private ClusterPlan.Node createNode(Replacement replacement) {
    ClusterPlan.Node origin = getOrigin(replacement.name);
    return new ClusterPlan.Node(
        origin.name(),
        replacement.processName,
        origin.region(),
        replacement.meshPort,
        origin.shard(),
        origin.replica());
  }
}
