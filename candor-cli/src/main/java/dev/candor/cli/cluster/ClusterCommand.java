package dev.candor.cli.cluster;

import dev.candor.cli.support.Foreground;
import dev.candor.cli.support.TextTable;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code candor cluster}. */
@Command(
    name = "cluster",
    description = "Run a multi-region cluster on this machine, and inject faults.")
public final class ClusterCommand {
  private static final int MAX_LISTED_NODES = 40;
  private static final String NODE_HELP = "A name from cluster.json, such as edge-1-0.";

  @Command(
      name = "up",
      description = "Start one process per node, and run until SIGINT or SIGTERM.")
  void runCluster(@Mixin ClusterOptions options) throws IOException, InterruptedException {
    ClusterLauncher launcher = new ClusterLauncher();
    Foreground foreground = new Foreground(launcher::close);
    launcher.launchNodes(options);
    List<ClusterManifest.Node> nodes = ClusterManifest.read(options.getDataDirectory()).listNodes();
    if (nodes.size() <= MAX_LISTED_NODES) {
      TextTable table = new TextTable("NODE", "REGION", "URL", "ADMIN");
      nodes.forEach(node -> table.addRow(node.name(), node.region(), node.url(), node.adminUrl()));
      System.out.println(table);
    }
    System.out.println(
        nodes.size()
            + " nodes are ready; see "
            + options.getDataDirectory().resolve(ClusterManifest.FILE_NAME)
            + ". Ctrl-C stops them.");
    foreground.awaitSignal();
  }

  @Command(name = "kill", description = "End a node with SIGKILL.")
  void killNode(
      @Parameters(paramLabel = "NODE", description = NODE_HELP) String node,
      @Mixin DataDirectoryOption directory) {
    directory.openControl().killNode(node);
  }

  @Command(name = "stop", description = "End a node with SIGTERM, and wait while it drains.")
  void stopNode(
      @Parameters(paramLabel = "NODE", description = NODE_HELP) String node,
      @Mixin DataDirectoryOption directory) {
    directory.openControl().stopNode(node);
  }

  @Command(name = "start", description = "Start a node again, with the same ports and data.")
  void startNode(
      @Parameters(paramLabel = "NODE", description = NODE_HELP) String node,
      @Mixin DataDirectoryOption directory) {
    directory.openControl().startNode(node);
  }

  @Command(
      name = "replace",
      description = "Move an origin to new ports and an empty directory, while its shard serves.")
  void replaceOrigin(
      @Parameters(paramLabel = "NODE", description = "An origin's name from cluster.json.")
          String node,
      @Mixin DataDirectoryOption directory) {
    directory.openControl().replaceOrigin(node);
  }

  @Command(name = "pause", description = "Suspend a node with SIGSTOP.")
  void pauseNode(
      @Parameters(paramLabel = "NODE", description = NODE_HELP) String node,
      @Mixin DataDirectoryOption directory) {
    directory.openControl().pauseNode(node);
  }

  @Command(name = "resume", description = "Continue a paused node.")
  void resumeNode(
      @Parameters(paramLabel = "NODE", description = NODE_HELP) String node,
      @Mixin DataDirectoryOption directory) {
    directory.openControl().resumeNode(node);
  }

  @Command(name = "partition", description = "Silently cut a region off from all others.")
  void partitionRegion(
      @Parameters(paramLabel = "REGION", description = "A region, such as region-1.") String region,
      @Mixin DataDirectoryOption directory) {
    directory.openControl().partitionRegion(region);
  }

  @Command(name = "heal", description = "End every partition and link rule.")
  void healLinks(@Mixin DataDirectoryOption directory) {
    directory.openControl().healLinks();
  }

  @Command(name = "link", description = "Shape one direction between nodes or regions, until heal.")
  void shapeLink(
      @Parameters(paramLabel = "FROM", description = "The sending node or region.") String from,
      @Parameters(paramLabel = "TO", description = "The receiving node or region.") String to,
      @Mixin LinkOptions link,
      @Mixin DataDirectoryOption directory) {
    directory.openControl().shapeLink(from, to, link.toRule());
  }
}
