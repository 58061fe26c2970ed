package dev.candor.cli.cluster;

import dev.candor.server.admin.ResourceStack;
import dev.candor.server.config.ClusterId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * A running local cluster: one process per node, a control port for faults, and {@code
 * cluster.json}.
 */
public final class ClusterLauncher implements AutoCloseable {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);

  private final ResourceStack resources = new ResourceStack();

  ClusterLauncher() {}

  /** Returns once every node is ready and {@code cluster.json} exists. */
  public static ClusterLauncher start(ClusterOptions options) throws IOException {
    ClusterLauncher launcher = new ClusterLauncher();
    launcher.launchNodes(options);
    return launcher;
  }

  void launchNodes(ClusterOptions options) throws IOException {
    options.validate();
    try {
      ClusterDirectory directory = resources.push(new ClusterDirectory(options));
      PortReservation ports = resources.push(directory.reservePorts());
      ClusterPlan plan = new ClusterPlan(options, ports);
      OriginReplacer replacer = resources.push(new OriginReplacer(options, plan));
      ClusterStores stores =
          new ClusterStores(plan, options.getDataDirectory(), directory.readLayout());
      ClusterId clusterId = stores.selectClusterId(plan.checkUserSettings());
      plan.writeConfigFiles(clusterId);
      stores.prepareStores(clusterId);
      directory.writeLayout(ports, clusterId);
      if (options.secure) {
        new ClusterCredentials(options.getDataDirectory())
            .createFiles(List.of(PortReservation.HOST, "localhost"));
      }
      LinkFaults links =
          new LinkFaults(options.getDataDirectory(), plan.getNodes(), options.roundTrip);
      Supervisor supervisor = resources.push(new Supervisor(plan.createProcessSpecs()));
      supervisor.startAll();
      replacer.start(supervisor, links, clusterId);
      supervisor.awaitReady(options.edgesPerRegion, READY_TIMEOUT);

      Runnable writeManifest =
          () -> directory.writeManifest(() -> plan.createManifest(clusterId, supervisor));
      resources.push(
          new ControlServer(
              options.getDataDirectory(), supervisor, links, replacer, writeManifest));
      supervisor.setExitListener(
          process -> {
            writeManifest.run();
            if (process.hasCrashed()) {
              System.err.println("candor: " + process.describeExit());
            }
          });
      writeManifest.run();
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Stops every node and removes {@code cluster.json}. The data stays. */
  @Override
  public void close() {
    resources.close();
  }
}
