package dev.candor.server.origin;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Lineage;
import dev.candor.core.origin.OriginNode;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.config.ClusterId;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.transport.MeshTransport;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the positions of the other shards that this origin has seen, so that it still reveals
 * their old disks after every node has restarted. The file is no part of a backup.
 */
final class SeenPositionFile implements AutoCloseable {
  private final PeerStateFile file;
  private final int ownShard;
  private final ClusterId clusterId;
  private final OriginNode node;
  private final MeshTransport transport;
  private final PeriodicSaver saver;
  private List<Lineage> savedLineages;
  private volatile boolean isDamaged;

  /** Passes the stored positions to {@code node}. Must precede the start of the transport. */
  SeenPositionFile(DataDirectory directory, NodeContext context, OriginNode node)
      throws IOException {
    clusterId = context.config().requireClusterId();
    ownShard = context.config().origin().shard();
    this.node = node;
    transport = context.transport();
    file = new PeerStateFile(directory, DataDirectory.SEEN_POSITIONS_FILE);
    String text = file.readText();
    List<String> lines = text == null ? List.of() : text.lines().toList();
    if (lines.size() == 2
        && StoreMigration.parsePositionChecksums(lines.getFirst())
            .contains(computeChecksum(lines.getLast()))) {
      node.restoreSeenPositions(
          new WireReader(HexFormat.of().parseHex(lines.getLast())).readList(Position::decode));
    } else if (text != null) {
      isDamaged = true;
      file.reportProblem(
          "is damaged, so this origin cannot confirm another shard's directory until it has seen that shard serve. To do without its positions, delete the file and restart");
    }
    savedLineages = listLineages(node.listSeenPositions());
    saver = new PeriodicSaver(DataDirectory.SEEN_POSITIONS_FILE, this::savePositions);
  }

  /** Returns whether damage has removed the position of {@code shard}. Runs on the mesh thread. */
  boolean hasForgotten(int shard) {
    return isDamaged && !node.listSeenPositions().get(shard).isKnown();
  }

  @Nullable String findProblem() {
    return file.findProblem();
  }

  @Override
  public void close() {
    saver.close();
  }

  private void savePositions() throws InterruptedException, ExecutionException {
    List<Position> positions = transport.submit(_ -> node.listSeenPositions()).get();
    // A damaged file stays until it can be replaced whole, so that a restart finds it again.
    boolean isDue =
        isDamaged
            ? IntStream.range(0, positions.size())
                .allMatch(shard -> shard == ownShard || positions.get(shard).isKnown())
            : !listLineages(positions).equals(savedLineages);
    if (isDue) {
      WireWriter writer = new WireWriter();
      writer.writeList(positions, Position::encode);
      String content = HexFormat.of().formatHex(writer.toByteArray());
      if (file.writeText(computeChecksum(content) + "\n" + content + "\n")) {
        savedLineages = listLineages(positions);
        isDamaged = false;
      }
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
