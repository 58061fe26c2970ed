package dev.candor.cli.cluster;

import dev.candor.cli.support.JsonFiles;
import dev.candor.core.node.Address;
import dev.candor.server.admin.NodeHost;
import dev.candor.server.admin.NodeRuntime;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.output.StandardError;
import dev.candor.server.status.NodeReport;
import dev.candor.server.transport.LinkShaper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * A node's side of the pipes to its supervisor: one request per line of standard input, each
 * answered by a prefixed line of standard output. Both begin with the request's ID, because
 * requests run concurrently. No network port can therefore inject a fault. End of input means that
 * the supervisor has died, and ends this process too.
 */
public final class SupervisorChannel {
  public static final String RESPONSE_PREFIX = "@supervisor ";
  public static final String OK = "ok";

  /** Answered once the nodes listen and the current link table is in effect. */
  public static final String RELOAD_LINKS = "reload-links";

  /** Followed by a member count. Answered with {@link #OK}, or with what is still missing. */
  public static final String CHECK_READY = "check-ready";

  /** Like {@link #CHECK_READY}. This request and those below are followed by one node's name. */
  public static final String CHECK_NODE_READY = "check-node-ready";

  /** Like {@link #CHECK_NODE_READY}, and an edge must serve every shard. */
  public static final String CHECK_NODE_SERVING = "check-node-serving";

  public static final String KILL_NODE = "kill-node";
  public static final String STOP_NODE = "stop-node";
  public static final String START_NODE = "start-node";

  private final CompletableFuture<NodeHost> host = new CompletableFuture<>();
  private final Map<Address, LinkShaper> shapers = new ConcurrentHashMap<>();
  private final @Nullable Path linkTableFile;

  public SupervisorChannel(@Nullable Path linkTableFile) {
    this.linkTableFile = linkTableFile;
  }

  /** Starts to read at once, so that a node which hangs while it starts is no orphan either. */
  public void startReading() {
    Thread.ofPlatform().daemon().name("supervisor-input").start(this::readRequests);
  }

  public void startAnswering(NodeHost startedHost) {
    host.complete(startedHost);
  }

  /** Returns a shaper with the current faults in effect, or null without a link table. */
  public @Nullable LinkShaper createShaper(NodeConfig config) {
    if (linkTableFile == null) {
      return null;
    }
    LinkShaper shaper = new LinkShaper();
    shaper.setRules(
        JsonFiles.read(linkTableFile, LinkTable.class).computeRules(config.getAdvertisedAddress()));
    shapers.put(config.getAdvertisedAddress(), shaper);
    return shaper;
  }

  private void readRequests() {
    Executor responder =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("supervisor-output").factory());
    try {
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
          .lines()
          .forEach(line -> responder.execute(() -> answerRequest(line)));
    } finally {
      if (linkTableFile != null) {
        // Otherwise a script that waits for the next launcher's manifest would read the dead one's.
        var _ = linkTableFile.resolveSibling(ClusterManifest.FILE_NAME).toFile().delete();
      }
      StandardError.flushAndHalt(1);
    }
  }

  private void answerRequest(String line) {
    String[] fields = line.split(" ", 3);
    String response;
    try {
      response = executeRequest(host.join(), fields[1], fields[2]);
    } catch (IOException | RuntimeException e) {
      response = e.toString();
    }
    System.out.println(RESPONSE_PREFIX + fields[0] + " " + response.replaceAll("\\R", " "));
  }

  private String executeRequest(NodeHost nodes, String request, String argument)
      throws IOException {
    switch (request) {
      case CHECK_READY -> {
        return checkReady(nodes.getNodes(), Integer.parseInt(argument));
      }
      case CHECK_NODE_READY, CHECK_NODE_SERVING -> {
        return checkReady(
            nodes.getNode(argument).findRuntime().stream().toList(),
            request.equals(CHECK_NODE_SERVING) ? 1 : 0);
      }
      case KILL_NODE -> nodes.getNode(argument).close();
      case STOP_NODE -> nodes.getNode(argument).drain();
      case START_NODE -> nodes.getNode(argument).start();
      case RELOAD_LINKS -> reloadLinks();
      default -> throw new IllegalArgumentException("unknown request '" + request + "'");
    }
    return OK;
  }

  private synchronized void reloadLinks() {
    if (linkTableFile != null) {
      LinkTable table = JsonFiles.read(linkTableFile, LinkTable.class);
      shapers.forEach((address, shaper) -> shaper.setRules(table.computeRules(address)));
    }
  }

  private static String checkReady(List<NodeRuntime> nodes, int expectedMemberCount) {
    for (NodeRuntime node : nodes) {
      NodeReport report = node.requestReport().join();
      if (!report.ready()) {
        Object problem = report.details().get("problem");
        return report.name() + " is not ready" + (problem == null ? "" : ": " + problem);
      }
      if (report.isEdge()
          && expectedMemberCount > 0
          && (report.memberCount() < expectedMemberCount
              || report.countServingShards() < report.shards().size())) {
        return "%s knows %d of %d members and serves %d of %d shards"
            .formatted(
                report.name(),
                report.memberCount(),
                expectedMemberCount,
                report.countServingShards(),
                report.shards().size());
      }
    }
    return OK;
  }
}
