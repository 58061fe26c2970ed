package dev.candor.server.edge.http;

import dev.candor.client.Splice;
import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import dev.candor.core.collection.CollectionType;
import dev.candor.core.fill.Value;
import dev.candor.server.admin.Json;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes a snapshot, or its changes since the one that a client holds (docs/browsers.md). */
final class WatchEvent {
  static final int MAX_BYTES = 4 << 20;

  /** What a later event is compared with. Only collections keep their bodies, by key index. */
  record Base(List<Version> versions, Map<Integer, byte[]> collectionBodies) {
    static final Base NONE = new Base(List.of(), Map.of());

    static Base of(List<Version> versions, List<Value> values) {
      Map<Integer, byte[]> bodies = new HashMap<>();
      for (int index = 0; index < values.size(); index++) {
        if (CollectionType.isCollection(values.get(index).contentType())) {
          bodies.put(index, Objects.requireNonNull(values.get(index).body()));
        }
      }
      return new Base(versions, bodies);
    }
  }

  private WatchEvent() {}

  /** Returns the parts of the event, or null if its entries exceed {@link #MAX_BYTES}. */
  static byte @Nullable [][] encodeParts(
      List<String> keys, List<Value> values, Base base, Base current) {
    List<String> changedKeys = new ArrayList<>();
    List<Value> changedValues = new ArrayList<>();
    List<String> collections = new ArrayList<>();
    int remainingBytes = MAX_BYTES;
    for (int index = 0; index < keys.size() && remainingBytes > 0; index++) {
      Version version = current.versions.get(index);
      if (!base.versions.isEmpty() && base.versions.get(index).equals(version)) {
        continue;
      }
      String splices =
          formatSplices(base.collectionBodies.get(index), current.collectionBodies.get(index));
      if (splices == null) {
        changedKeys.add(keys.get(index));
        changedValues.add(values.get(index));
      } else {
        collections.add(
            "{\"key\":\"%s\",\"version\":\"%s\",\"splices\":%s}"
                .formatted(keys.get(index), version, splices));
        remainingBytes -= splices.length();
      }
    }
    String prefix =
        "event: %s\nid: %s\ndata: "
            .formatted(
                base.versions.isEmpty() ? "snapshot" : "changes",
                new VersionVector(current.versions));
    byte[][] parts =
        changedKeys.isEmpty()
            ? new byte[][] {(prefix + "{\"entries\":[]}\n\n").getBytes(StandardCharsets.UTF_8)}
            : new SnapshotBody(changedKeys, changedValues)
                .encodeParts(prefix, "\n\n", remainingBytes);
    if (parts == null || remainingBytes <= 0) {
      return null;
    }
    return collections.isEmpty() ? parts : appendCollections(parts, collections);
  }

  /** Returns null unless both are collections, and the edits are shorter than the body. */
  private static @Nullable String formatSplices(
      byte @Nullable [] previous, byte @Nullable [] current) {
    if (previous == null || current == null) {
      return null;
    }
    String splices = Json.MAPPER.valueToTree(Splice.compareArrays(previous, current)).toString();
    return splices.length() < current.length ? splices : null;
  }

  private static byte[][] appendCollections(byte[][] parts, List<String> collections) {
    byte[][] extended = Arrays.copyOf(parts, parts.length + 1);
    byte[] last = parts[parts.length - 1];
    extended[parts.length - 1] = Arrays.copyOf(last, last.length - "}\n\n".length());
    extended[parts.length] =
        (",\"collections\":[" + String.join(",", collections) + "]}\n\n")
            .getBytes(StandardCharsets.UTF_8);
    return extended;
  }
}
