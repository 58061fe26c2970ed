package dev.candor.server.origin;

import dev.candor.core.node.ReplicaDirectory;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.config.ClusterId;
import dev.candor.server.store.DataDirectory;
import java.io.IOException;
import java.util.HexFormat;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stores the announcements in an origin's {@link ReplicaDirectory}, so that shards find each other
 * after every node has restarted with old settings. The file is no part of a backup.
 */
final class AnnouncementFile implements AutoCloseable {
  private static final String FILE_NAME = "announced-replicas";
  private static final long SAVE_INTERVAL_MILLIS = 1_000;

  private final PeerStateFile file;
  private final String prefix;
  private final ReplicaDirectory replicas;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name(FILE_NAME).daemon().factory());
  private long savedChangeCount;

  /** Adds the stored announcements to {@code replicas}, unless they are another cluster's. */
  AnnouncementFile(DataDirectory directory, ClusterId clusterId, ReplicaDirectory replicas)
      throws IOException {
    file = new PeerStateFile(directory, FILE_NAME);
    this.replicas = replicas;
    prefix = clusterId.text() + " ";
    String stored = file.readText();
    String text = stored == null ? null : DataDirectory.removeChecksum(stored.strip());
    if (text != null && text.startsWith(prefix)) {
      new WireReader(HexFormat.of().parseHex(text.substring(prefix.length())))
          .readList(ReplicaDirectory.Announcement::decode)
          .forEach(replicas::addAnnouncement);
    }
    if (stored != null && text == null) {
      file.reportProblem(
          "is damaged, so this origin looks for the other shards at the addresses in 'shards' until a peer announces replicas. Update 'shards', delete the file and restart");
    }
    savedChangeCount = replicas.getChangeCount();
    var _ =
        thread.scheduleWithFixedDelay(
            this::saveAnnouncements,
            SAVE_INTERVAL_MILLIS,
            SAVE_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  @Nullable String findProblem() {
    return file.findProblem();
  }

  @Override
  public void close() {
    thread.close();
    saveAnnouncements();
  }

  private void saveAnnouncements() {
    long changeCount = replicas.getChangeCount();
    if (changeCount == savedChangeCount) {
      return;
    }
    WireWriter writer = new WireWriter();
    writer.writeList(replicas.listAnnouncements(), ReplicaDirectory.Announcement::encode);
    String text = prefix + HexFormat.of().formatHex(writer.toByteArray());
    if (file.writeText(DataDirectory.addChecksum(text) + "\n")) {
      savedChangeCount = changeCount;
    }
  }
}
