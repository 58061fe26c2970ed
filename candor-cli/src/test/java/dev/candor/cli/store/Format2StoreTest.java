package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.config.ClusterId;
import dev.candor.server.store.BackupArchive;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.store.StoreIdentity;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Opens the stores and backups that the first release wrote; see {@code create-fixtures}. */
class Format2StoreTest {
  private static final Path FIXTURES = Path.of("src/test/resources/format-2");

  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"single-copy.zip, 1", "three-replicas.zip, 3"})
  void opensStores(String fixtureName, int replicaCount) throws Exception {
    extractFixture(fixtureName, root);
    assertServesEveryWrite(root, replicaCount);
  }

  @ParameterizedTest
  @CsvSource({"single-copy-backup.zip, 3", "three-replicas-backup.zip, 1"})
  void restoresBackups(String fixtureName, int replicaCount) throws Exception {
    try (DataDirectory directory = DataDirectory.lock(root.resolve("replica-0"))) {
      BackupArchive.restore(FIXTURES.resolve(fixtureName), directory);
    }
    assertServesEveryWrite(root, replicaCount);
  }

  static void extractFixture(String fixtureName, Path target) throws IOException {
    extractArchive(FIXTURES.resolve(fixtureName), target);
  }

  static void extractArchive(Path archiveFile, Path target) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(archiveFile);
        Stream<Path> files = Files.walk(archive.getPath("/"))) {
      for (Path file : files.skip(1).toList()) {
        Files.copy(file, target.resolve(file.toString().substring(1)));
      }
    }
  }

  static void assertServesEveryWrite(Path root, int replicaCount) throws Exception {
    try (Deployment nodes = new Deployment(root)) {
      int[] replicas = IntStream.range(0, replicaCount).toArray();
      ClusterId storedId = StoreIdentity.read(root.resolve("replica-0")).findClusterId();
      String settings =
          "shards: [%s]\ncluster_id: %s"
              .formatted(nodes.formatAddresses(replicas), storedId == null ? "new" : storedId);
      for (int replica : replicas) {
        // The fixtures ran at other addresses.
        if (Files.exists(root.resolve("replica-" + replica))) {
          nodes.adoptStore(replica, "replica-" + replica, settings);
        }
        nodes.startOrigin(replica, "replica-" + replica, settings);
      }
      int edge = replicaCount;
      nodes.startEdge(edge, settings);
      waitUntilAsserted(() -> assertThat(nodes.put(0, "/new", "1").statusCode()).isEqualTo(204));
      waitUntilAsserted(
          () -> {
            assertThat(nodes.get(edge, "/new").body()).isEqualTo("1");
            for (int index = 0; index < 39; index++) {
              var response = nodes.get(edge, "/prices/" + index);
              assertThat(response.body()).isEqualTo((index < 3 ? "second " : "first ") + index);
              assertThat(response.headers().firstValue("Content-Type")).hasValue("text/plain");
            }
            assertThat(nodes.get(edge, "/prices/39").statusCode()).isEqualTo(404);
            for (int replica : replicas) {
              assertThat(root.resolve("replica-" + replica).resolve(DataDirectory.IDENTITY_FILE))
                  .content()
                  .contains("format_version=8", "cluster_id=", "history_id=");
            }
          });
    }
  }
}
