package dev.candor.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.cli.LocalCluster;
import dev.candor.cli.audit.Guarantees.Guarantee;
import dev.candor.cli.cluster.ClusterManifest;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/** Fault scenarios that damage the files of stopped origins. */
final class DamageFaults {
  private static final Pattern DATA_FILE =
      Pattern.compile("(commits-)?\\d+\\.(sst|log)|MANIFEST-\\d+|log_.*");
  private static final Pattern DAMAGE_REPORT = Pattern.compile("(?i)damage|corrupt|checksum");
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
  private static final int SEGMENT_HEADER_BYTES = 8;

  private DamageFaults() {}

  /**
   * Flips one bit in a table, log or manifest of the leader. The history shows any wrong answer.
   */
  static void flipBit(FaultContext context) throws Exception {
    ClusterManifest.Node origin = context.drawLeader();
    LocalCluster cluster = context.cluster();
    boolean isReplicated = context.listReplicas(origin.shard()).size() > 1;
    Path intactCopy = DiskFaults.createScratchPath(context);
    context.recordDegradation(
        origin.name(),
        () -> {
          cluster.getControl().killNode(origin.name());
          DiskFaults.runCommand("cp", "-R", origin.dataDir(), intactCopy.toString());
          Path file = context.drawElement(listFiles(origin, DATA_FILE));
          byte[] bytes = Files.readAllBytes(file);
          // Damage to a log's last record is indistinguishable from a write that was never synced.
          int offset = context.random().nextInt(countUsedBytes(bytes) / 2);
          bytes[offset] ^= (byte) (1 << context.random().nextInt(Byte.SIZE));
          Files.write(file, bytes);
          String damage = "a flipped bit at offset " + offset + " of " + file;
          System.out.println("Restarting with " + damage);
          int logLength = cluster.readLog(origin.name()).length();
          boolean isReady = DiskFaults.tryStart(context, origin, RECOVERY_TIMEOUT);
          boolean isReported =
              DAMAGE_REPORT.matcher(cluster.readLog(origin.name())).find(logLength);
          context
              .guarantees()
              .addCase(
                  Guarantee.DAMAGE_RECOVERY,
                  isReady || (!isReplicated && isReported),
                  origin.name() + " is not ready after " + damage);
          if (!isReady) {
            context.killNodes(
                List.of(origin.name()),
                () -> DiskFaults.swapDirectories(context, origin, intactCopy));
            DiskFaults.awaitReady(context, origin);
          } else if (!isReplicated && file.toString().endsWith(".sst")) {
            repairTable(context, origin, file, intactCopy);
          }
        });
  }

  /**
   * A single copy runs on with a damaged table, which only its operator can replace. Tables are
   * immutable, so the intact one loses no write.
   */
  private static void repairTable(
      FaultContext context, ClusterManifest.Node origin, Path table, Path intactDirectory)
      throws Exception {
    context.holdFault();
    Path intactTable = intactDirectory.resolve(Path.of(origin.dataDir()).relativize(table));
    context.killNodes(
        List.of(origin.name()),
        () -> Files.copy(intactTable, table, StandardCopyOption.REPLACE_EXISTING));
    DiskFaults.awaitReady(context, origin);
  }

  /**
   * Kills all replicas of a shard, and ends each Raft log with half an entry, as a power loss can.
   */
  static void tearLogs(FaultContext context) throws Exception {
    List<ClusterManifest.Node> replicas = context.drawReplicas();
    List<Path> segments = new ArrayList<>();
    context.killNodes(
        replicas.stream().map(ClusterManifest.Node::name).toList(),
        () -> {
          for (ClusterManifest.Node replica : replicas) {
            segments.addAll(listFiles(replica, Pattern.compile("log_inprogress_.*")));
          }
          for (Path segment : segments) {
            appendHalfEntry(segment);
          }
        });
    assertThat(segments).as("open Raft log segments").isNotEmpty();
    for (ClusterManifest.Node replica : replicas) {
      context
          .guarantees()
          .addCase(
              Guarantee.DAMAGE_RECOVERY,
              DiskFaults.tryStart(context, replica, RECOVERY_TIMEOUT),
              replica.name() + " is not ready after torn entries in " + segments);
    }
  }

  /** An entry is its length as a varint, that many bytes, and a checksum of 4 bytes. */
  private static void appendHalfEntry(Path segment) throws IOException {
    byte[] bytes = Files.readAllBytes(segment);
    var input = CodedInputStream.newInstance(bytes);
    input.skipRawBytes(SEGMENT_HEADER_BYTES);
    int lastOffset = SEGMENT_HEADER_BYTES;
    while (!input.isAtEnd() && bytes[input.getTotalBytesRead()] != 0) {
      lastOffset = input.getTotalBytesRead();
      input.skipRawBytes(input.readRawVarint32() + Integer.BYTES);
    }
    try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
      file.seek(input.getTotalBytesRead());
      file.write(bytes, lastOffset, (input.getTotalBytesRead() - lastOffset) / 2);
    }
  }

  /** Returns the files whose names match {@code pattern} and that hold more than a header. */
  private static List<Path> listFiles(ClusterManifest.Node origin, Pattern pattern)
      throws IOException {
    List<Path> files = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(Path.of(origin.dataDir()))) {
      for (Path path : paths.sorted().toList()) {
        if (pattern.matcher(path.getFileName().toString()).matches()
            && countUsedBytes(Files.readAllBytes(path)) > SEGMENT_HEADER_BYTES) {
          files.add(path);
        }
      }
    }
    return files;
  }

  /** Returns the length without the trailing zeros of a preallocated file. */
  private static int countUsedBytes(byte[] bytes) {
    int length = bytes.length;
    while (length > 0 && bytes[length - 1] == 0) {
      length--;
    }
    return length;
  }
}
