package dev.candor.cli.cluster;

import dev.candor.cli.support.CommandException;
import dev.candor.cli.support.JsonFiles;
import dev.candor.server.config.ClusterId;
import dev.candor.server.config.Ports;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Exclusive use of a cluster's directory, and the ports that its data belongs to. */
final class ClusterDirectory implements AutoCloseable {
  /**
   * What must stay the same for the stored data to remain valid. Releases before store format 6
   * wrote no {@code clusterId} or {@code directory}.
   */
  record Layout(
      int shardCount,
      int replicaCount,
      int firstPort,
      @Nullable String clusterId,
      @Nullable String directory) {}

  private final ClusterOptions options;
  private final Path layoutFile;
  private final Path manifestFile;
  private final FileChannel lock;

  ClusterDirectory(ClusterOptions options) throws IOException {
    this.options = options;
    Path directory = Files.createDirectories(options.getDataDirectory());
    layoutFile = directory.resolve("layout.json");
    manifestFile = directory.resolve(ClusterManifest.FILE_NAME);
    lock =
        FileChannel.open(
            directory.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new CommandException("a cluster is already running in " + directory);
    }
    Files.deleteIfExists(manifestFile);
  }

  /**
   * Reserves the previous run's ports if they are free. Replicas store each other's addresses, so
   * they cannot move.
   */
  PortReservation reservePorts() throws IOException {
    Layout layout = readLayout();
    if (layout != null) {
      if (layout.shardCount() != options.shardCount
          || layout.replicaCount() != options.replicaCount) {
        throw new CommandException(
            "%s holds data for --shards %d --replicas %d; pass those values, or use another --data-dir"
                .formatted(options.getDataDirectory(), layout.shardCount(), layout.replicaCount()));
      }
      PortReservation previous =
          PortReservation.tryReserve(layout.firstPort(), options.getNodeCount());
      if (previous != null) {
        return previous;
      }
      if (options.replicaCount > 1) {
        throw new CommandException(
            "the replicas in %s need their %d ports from %d on, but one is in use"
                .formatted(
                    options.getDataDirectory(),
                    options.getNodeCount() * Ports.PORTS_PER_NODE,
                    layout.firstPort()));
      }
    }
    return PortReservation.reserve(options.getNodeCount());
  }

  /** Returns null if no cluster has started here. */
  @Nullable Layout readLayout() {
    return Files.exists(layoutFile) ? JsonFiles.read(layoutFile, Layout.class) : null;
  }

  void writeLayout(PortReservation ports, ClusterId clusterId) throws IOException {
    JsonFiles.write(
        layoutFile,
        new Layout(
            options.shardCount,
            options.replicaCount,
            ports.getMeshPort(0),
            clusterId.text(),
            options.getDataDirectory().toRealPath().toString()));
  }

  synchronized void writeManifest(Supplier<ClusterManifest> manifest) {
    if (lock.isOpen()) {
      JsonFiles.write(manifestFile, manifest.get());
    }
  }

  @Override
  public synchronized void close() throws IOException {
    Files.deleteIfExists(manifestFile);
    lock.close();
  }
}
