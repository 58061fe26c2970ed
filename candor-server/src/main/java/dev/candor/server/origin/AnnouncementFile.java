package dev.candor.server.origin;

import dev.candor.core.node.ReplicaDirectory;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.config.ClusterId;
import dev.candor.server.store.DataDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the announcements in an origin's {@link ReplicaDirectory}, so that shards find each other
 * after every node has restarted with old settings. The file is no part of a backup.
 */
final class AnnouncementFile implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AnnouncementFile.class);
  private static final String FILE_NAME = "announced-replicas";
  private static final long SAVE_INTERVAL_MILLIS = 1_000;

  private final DataDirectory directory;
  private final String prefix;
  private final ReplicaDirectory replicas;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name(FILE_NAME).daemon().factory());
  private long savedChangeCount;

  /** Adds the stored announcements to {@code replicas}, unless they are another cluster's. */
  AnnouncementFile(DataDirectory directory, ClusterId clusterId, ReplicaDirectory replicas)
      throws IOException {
    this.directory = directory;
    this.replicas = replicas;
    prefix = clusterId.text() + " ";
    Path file = directory.resolve(FILE_NAME);
    String text =
        Files.exists(file)
            ? DataDirectory.removeChecksum(
                Files.readString(file, StandardCharsets.ISO_8859_1).strip())
            : null;
    if (text != null && text.startsWith(prefix)) {
      new WireReader(HexFormat.of().parseHex(text.substring(prefix.length())))
          .readList(ReplicaDirectory.Announcement::decode)
          .forEach(replicas::addAnnouncement);
    }
    savedChangeCount = replicas.getChangeCount();
    var _ =
        thread.scheduleWithFixedDelay(
            this::saveAnnouncements,
            SAVE_INTERVAL_MILLIS,
            SAVE_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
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
    try {
      directory.writeFile(
          FILE_NAME,
          DataDirectory.addChecksum(prefix + HexFormat.of().formatHex(writer.toByteArray()))
              + "\n");
      savedChangeCount = changeCount;
    } catch (IOException e) {
      LOGGER.debug("The shards' replicas were not stored", e);
    }
  }
}
