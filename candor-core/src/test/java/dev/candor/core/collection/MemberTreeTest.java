package dev.candor.core.collection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberTreeTest {
  private final Map<Long, byte[]> nodes = new HashMap<>();
  private final TreeSet<String> expected = new TreeSet<>();
  private byte[] root;

  /** Long entries make the tree deep. Removals take runs, which empty whole subtrees. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 2_000})
  void storedTreeEqualsASortedSetAndLeavesNoNode(int paddingLength) {
    SplittableRandom random = new SplittableRandom(paddingLength);
    for (int commit = 0; commit < 200 || !expected.isEmpty(); commit++) {
      MemberTree tree = openTree();
      for (int run = random.nextInt(4); run >= 0; run--) {
        int start = random.nextInt(5_000);
        boolean isAdded = commit < 200 && random.nextInt(3) > 0;
        for (int number = start - random.nextInt(100); number <= start; number++) {
          String entry = "%05d".formatted(Math.floorMod(number, 5_000)) + "x".repeat(paddingLength);
          if (isAdded) {
            expected.add(entry);
            tree.addEntry(entry.getBytes(StandardCharsets.UTF_8));
          } else {
            expected.remove(entry);
            tree.removeEntry(entry.getBytes(StandardCharsets.UTF_8));
          }
        }
      }
      tree.saveNodes((nodeId, node) -> nodes.compute(nodeId, (_, _) -> node));
      WireWriter writer = new WireWriter();
      tree.encodeRoot(writer);
      root = writer.toByteArray();

      List<String> entries = new ArrayList<>();
      openTree().scanWhile(entry -> entries.add(new String(entry, StandardCharsets.UTF_8)));
      assertThat(entries).isEqualTo(List.copyOf(expected));
    }
    assertThat(openTree().isEmpty()).isTrue();
    assertThat(nodes).isEmpty();
  }

  private MemberTree openTree() {
    return new MemberTree(root == null ? null : new WireReader(root), nodes::get);
  }
}
