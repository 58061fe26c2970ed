package dev.candor.server.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.origin.Change;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WeighedChangesTest {
  /** A TRUNCATE removes changes once for each of its tables. */
  @Test
  void removalWeighsNoChangeAgain() {
    List<String> weighedKeys = new ArrayList<>();
    var changes =
        new WeighedChanges(
            change -> {
              weighedKeys.add(change.key());
              return change.key().length();
            });
    changes.putChange(Change.createDelete("/a/1"));
    changes.putChange(Change.createDelete("/b/22"));

    changes.removeChanges(key -> key.startsWith("/a/"));

    assertThat(weighedKeys).containsExactly("/a/1", "/b/22");
    assertThat(changes.getByteCount()).isEqualTo(5);
    assertThat(changes.takeChanges()).extracting(Change::key).containsExactly("/b/22");
    assertThat(changes.getByteCount()).isZero();
  }
}
