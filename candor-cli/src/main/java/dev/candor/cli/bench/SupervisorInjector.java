package dev.candor.cli.bench;

import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.scenario.FaultInjector;
import dev.candor.cli.cluster.ClusterControl;
import dev.candor.server.transport.LinkRule;
import java.time.Duration;

/**
 * Injects faults through this machine's supervisor. Of several workers, one {@code controlsLinks}.
 */
record SupervisorInjector(ClusterControl control, Cluster cluster, boolean controlsLinks)
    implements FaultInjector {
  @Override
  public void applyAction(Action action, String nodeName) {
    switch (action) {
      case KILL -> control.killNode(nodeName);
      case STOP -> control.stopNode(nodeName);
      case START -> control.startNode(nodeName);
      case PAUSE -> control.pauseNode(nodeName);
      case RESUME -> control.resumeNode(nodeName);
    }
  }

  @Override
  public void applyActionInProcess(Action action, String edgeName) {
    switch (action) {
      case KILL -> control.killHostedNode(edgeName);
      case STOP -> control.stopHostedNode(edgeName);
      case START -> control.startNode(edgeName);
      case PAUSE, RESUME ->
          throw new IllegalArgumentException(
              "action " + action + " applies only to a whole process");
    }
  }

  @Override
  public void partitionRegion(String region) {
    if (controlsLinks) {
      control.partitionRegion(region);
    }
  }

  @Override
  public void isolateNode(String nodeName) {
    LinkRule cut = new LinkRule(true, Duration.ZERO, 0, 0);
    for (String region : cluster.streamNodes().map(Node::region).distinct().toList()) {
      control.shapeLink(nodeName, region, cut);
      control.shapeLink(region, nodeName, cut);
    }
  }

  @Override
  public void healLinks() {
    if (controlsLinks) {
      control.healLinks();
    }
  }
}
