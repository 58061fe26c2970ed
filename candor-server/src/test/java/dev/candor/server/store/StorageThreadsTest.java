package dev.candor.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.origin.MemoryStore;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.Storage;
import dev.candor.core.origin.StoreSnapshot;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StorageThreadsTest {
  private static final byte[] KEY = {1};

  private record MemoryLog(MemoryStore store) implements CommitLog {
    @Override
    public StoreSnapshot openSnapshot() {
      return store.openSnapshot();
    }

    @Override
    public boolean append(Mutations mutations) {
      store.apply(mutations);
      return true;
    }
  }

  @Test
  void repeatedStepLetsACommitRunAndThenReadsIt() throws Exception {
    try (StorageThreads threads = new StorageThreads(Runnable::run)) {
      Storage storage = threads.createStorage(new MemoryLog(new MemoryStore()), _ -> {}, () -> {});
      CompletableFuture<byte[]> value = new CompletableFuture<>();
      Mutations mutations = new Mutations();
      mutations.put(KEY, new byte[] {7});

      storage.runBetweenCommits(view -> view.get(KEY) == null || !value.complete(view.get(KEY)));
      storage.commit(_ -> mutations, StoreSnapshot::close);

      assertThat(value.get(60, TimeUnit.SECONDS)).containsExactly(7);
    }
  }
}
