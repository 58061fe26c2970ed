package dev.candor.server.origin;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Lineage;
import dev.candor.core.origin.OriginNode;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.config.ClusterId;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.transport.MeshTransport;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the positions of the other shards that this origin has seen, so that it still reveals
 * their old disks after every node has restarted. The file is no part of a backup.
 */
final class SeenPositionFile implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SeenPositionFile.class);
  private static final String FILE_NAME = "seen-positions";
  private static final long SAVE_INTERVAL_MILLIS = 1_000;

  private final DataDirectory directory;
  private final ClusterId clusterId;
  private final OriginNode node;
  private final MeshTransport transport;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("seen-positions").daemon().factory());
  private List<Lineage> savedLineages;

  /** Passes the stored positions to {@code node}. Must precede the start of {@code transport}. */
  SeenPositionFile(
      DataDirectory directory, ClusterId clusterId, OriginNode node, MeshTransport transport)
      throws IOException {
    this.directory = directory;
    this.clusterId = clusterId;
    this.node = node;
    this.transport = transport;
    Path file = directory.resolve(FILE_NAME);
    List<String> lines =
        Files.exists(file) ? Files.readAllLines(file, StandardCharsets.ISO_8859_1) : List.of();
    if (lines.size() == 2
        && StoreMigration.parsePositionChecksums(lines.getFirst())
            .contains(computeChecksum(lines.getLast()))) {
      node.restoreSeenPositions(
          new WireReader(HexFormat.of().parseHex(lines.getLast())).readList(Position::decode));
    }
    savedLineages = listLineages(node.listSeenPositions());
    var _ =
        thread.scheduleWithFixedDelay(
            this::savePositions, SAVE_INTERVAL_MILLIS, SAVE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    thread.shutdownNow();
    try {
      var _ = thread.awaitTermination(SAVE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void savePositions() {
    try {
      List<Position> positions = transport.submit(_ -> node.listSeenPositions()).get();
      if (!listLineages(positions).equals(savedLineages)) {
        WireWriter writer = new WireWriter();
        writer.writeList(positions, Position::encode);
        String content = HexFormat.of().formatHex(writer.toByteArray());
        directory.writeFile(FILE_NAME, computeChecksum(content) + "\n" + content + "\n");
        savedLineages = listLineages(positions);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException | ExecutionException | RuntimeException e) {
      LOGGER.debug("The other shards' positions were not stored", e);
    }
  }

  /** The cluster ID is its seed, since another cluster's positions would stop intact shards. */
  private String computeChecksum(String content) {
    return Long.toHexString(Hashing.komihash5_0(clusterId.toLong()).hashCharsToLong(content));
  }

  private static List<Lineage> listLineages(List<Position> positions) {
    return positions.stream().map(Position::lineage).toList();
  }
}
