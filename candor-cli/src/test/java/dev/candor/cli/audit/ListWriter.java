package dev.candor.cli.audit;

import dev.candor.bench.workload.Batch;
import dev.candor.checker.Item;
import dev.candor.checker.Write;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.client.Entry;
import dev.candor.client.Snapshot;
import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import dev.candor.server.admin.Json;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes the members of collections of stored keys, and records that. Each batch depends on the
 * previous one, which may be on another shard.
 */
final class ListWriter {
  static final String ROUTES =
      """
        - {path: '/lists/{id}', access: public, placement: {modulo: id}, collection: true}
        - {path: '/lists/{id}/*', access: public, placement: {modulo: id}}
      """;

  static final List<String> KEYS = IntStream.range(0, 4).mapToObj(id -> "/lists/" + id).toList();

  private static final int MEMBER_COUNT = 3;

  private final FaultContext context;
  private final RandomGenerator random;
  private final List<ClusterManifest.Node> origins;

  /** The writers have separate members, so no delete of unknown outcome hides a put of its tick. */
  private final int firstMember;

  private List<Version> after = List.of();

  ListWriter(FaultContext context, int writerIndex, RandomGenerator random) {
    firstMember = writerIndex * MEMBER_COUNT;
    this.context = context;
    this.random = random;
    origins = context.cluster().getOrigins();
  }

  /** Returns the item of any served entry, with its members if it is one of {@link #KEYS}. */
  static Item createItem(Entry entry) {
    Item item = Item.of(entry.key(), entry.version(), entry.body());
    if (!KEYS.contains(entry.key()) || !entry.isPresent()) {
      return item;
    }
    byte[] snapshot = ("{\"entries\":" + entry.getText() + "}").getBytes(StandardCharsets.UTF_8);
    return item.withMembers(
        Snapshot.parse(snapshot, "").entries().stream().map(ListWriter::createItem).toList());
  }

  /**
   * Puts a member, moves one to the shard's other collection, or deletes all its members of a
   * collection.
   */
  void writeBatch() {
    int id = random.nextInt(KEYS.size());
    String member = "/" + (firstMember + random.nextInt(MEMBER_COUNT));
    Map<String, String> valuesByKey = new HashMap<>();
    int choice = random.nextInt(20);
    if (choice < 3) {
      IntStream.range(firstMember, firstMember + MEMBER_COUNT)
          .forEach(index -> valuesByKey.put(KEYS.get(id) + "/" + index, null));
    } else {
      valuesByKey.put(KEYS.get(id) + member, "\"é" + random.nextLong());
      if (choice < 12) {
        valuesByKey.put(KEYS.get(id ^ 2) + member, null);
      }
    }
    sendBatch(id % 2, valuesByKey);
  }

  private void sendBatch(int shard, Map<String, String> valuesByKey) {
    String body =
        valuesByKey.entrySet().stream()
            .map(entry -> formatLine(entry.getKey(), entry.getValue()))
            .collect(Collectors.joining());
    String[] headers =
        after.isEmpty()
            ? new String[0]
            : new String[] {"Candor-After", after.getFirst().toString()};
    ClusterManifest.Node origin = origins.get(random.nextInt(origins.size()));
    long invokedNanos = context.clock().getNanos();
    int status = 0;
    String versions = "";
    try {
      HttpResponse<String> response =
          context.cluster().send("POST", origin.url().resolve(Batch.TARGET), body, headers);
      status = response.statusCode();
      versions = status == 200 ? response.headers().firstValue("Candor-Version").orElseThrow() : "";
    } catch (UncheckedIOException _) {
      // The outcome is unknown.
    }
    Write.Outcome outcome =
        switch (status) {
          case 200 -> Write.Outcome.ACKNOWLEDGED;
          case 307, 503 -> Write.Outcome.REJECTED;
          case 0, 504 -> Write.Outcome.INDETERMINATE;
          default -> throw new AssertionError("status " + status + " for the batch " + body);
        };
    Version version = VersionVector.parse(versions).getVersion(shard);
    List<Item> items =
        valuesByKey.entrySet().stream()
            .map(entry -> Item.of(entry.getKey(), version, encodeValue(entry.getValue())))
            .toList();
    context
        .schedule()
        .accept(new Write(invokedNanos, context.clock().getNanos(), outcome, items, after));
    after = version == null ? after : List.of(version);
  }

  private static String formatLine(String key, String value) {
    var line = Json.MAPPER.createObjectNode().put("key", key);
    return (value == null ? line.put("delete", true) : line.put("value", value)) + "\n";
  }

  private static byte[] encodeValue(String value) {
    return value == null ? null : value.getBytes(StandardCharsets.UTF_8);
  }
}
