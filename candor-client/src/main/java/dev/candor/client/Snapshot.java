package dev.candor.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Several keys read at one causally closed point.
 *
 * @param entries in request order
 * @param inputs the {@code Candor-Inputs} header to return with a page rendered from the entries
 */
public record Snapshot(List<Entry> entries, String inputs) {
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * Returns the entry of {@code key}.
   *
   * @throws IllegalArgumentException if the key was not requested
   */
  public Entry getEntry(String key) {
    String normalized = Keys.normalize(key);
    return entries.stream()
        .filter(entry -> entry.key().equals(normalized))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("key " + key + " is not in the snapshot"));
  }

  /**
   * Parses the answer of {@code /_candor/snapshot}.
   *
   * @throws CandorException if {@code body} is not such an answer
   */
  public static Snapshot parse(byte[] body, String inputs) {
    try {
      List<Entry> entries = new ArrayList<>();
      for (JsonNode entry : JSON.readTree(body).required("entries")) {
        entries.add(
            new Entry(
                entry.required("key").asText(),
                Version.parse(entry.required("version").asText()),
                parseValue(entry),
                entry.path("content_type").asText()));
      }
      return new Snapshot(List.copyOf(entries), inputs);
    } catch (IOException | IllegalArgumentException exception) {
      throw new CandorException("malformed snapshot: " + exception.getMessage(), 200, exception);
    }
  }

  /** Returns this snapshot after the {@code data} of a watch's {@code changes} event. */
  Snapshot withChanges(byte[] data) throws IOException {
    Map<String, Entry> changesByKey = new HashMap<>();
    parse(data, "").entries.forEach(entry -> changesByKey.put(entry.key(), entry));
    try {
      for (JsonNode collection : JSON.readTree(data).path("collections")) {
        Entry previous = getEntry(collection.required("key").asText());
        Splice[] splices = JSON.treeToValue(collection.required("splices"), Splice[].class);
        changesByKey.put(
            previous.key(),
            new Entry(
                previous.key(),
                Version.parse(collection.required("version").asText()),
                Splice.applySplices(Objects.requireNonNull(previous.body()), List.of(splices)),
                previous.contentType()));
      }
    } catch (RuntimeException exception) {
      throw new IOException("the splices of an event do not fit the snapshot", exception);
    }
    return new Snapshot(
        entries.stream().map(entry -> changesByKey.getOrDefault(entry.key(), entry)).toList(),
        inputs);
  }

  private static byte @Nullable [] parseValue(JsonNode entry) {
    if (entry.hasNonNull("value_base64")) {
      return Base64.getDecoder().decode(entry.path("value_base64").asText());
    }
    return entry.hasNonNull("value")
        ? entry.path("value").asText().getBytes(StandardCharsets.UTF_8)
        : null;
  }
}
