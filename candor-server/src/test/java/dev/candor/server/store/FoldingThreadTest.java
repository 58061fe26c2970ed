package dev.candor.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.core.origin.ChangeFolder;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoldingThreadTest {
  @Test
  void replacesALongLogWithAPageOfTicks(@TempDir Path root) throws IOException {
    byte[] logKey = ByteBuffer.allocate(9).put((byte) 'l').putLong(70).array();
    byte[] pageKey = ByteBuffer.allocate(9).put((byte) 'p').array();
    Mutations mutations = new Mutations();
    mutations.put(logKey, new byte[ChangeFolder.DEFAULT_MIN_WEIGHT * Integer.BYTES]);
    try (DataDirectory directory = DataDirectory.lock(root);
        RocksStore store = RocksStore.open(directory, 1 << 20);
        FoldingThread thread = new FoldingThread()) {
      store.writeDurably(mutations);

      thread.start(store, Duration.ofMillis(10));

      await().atMost(Duration.ofSeconds(60)).until(() -> read(store, logKey) == null);
      assertThat(ByteBuffer.wrap(read(store, pageKey)).getLong()).isEqualTo(70);
    }
  }

  private static byte[] read(RocksStore store, byte[] key) {
    try (StoreSnapshot view = store.openSnapshot()) {
      return view.get(key);
    }
  }
}
