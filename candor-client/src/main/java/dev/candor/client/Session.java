package dev.candor.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A causal session. Each read sees everything that the session has read or written, on any edge,
 * and each write depends on all of it. Thread-safe; concurrent calls are not ordered.
 *
 * <p>Every call may throw {@link CandorException} or {@link InvalidKeyException}.
 */
public final class Session {
  /** RFC 9110 asks proxies to accept targets of this length. */
  private static final int MAX_WATCH_TARGET_LENGTH = 8_000;

  private final CandorClient client;
  private final AtomicReference<VersionVector> after;
  private final WriteFence fence = new WriteFence();
  private final Set<VersionFloors> watchFloors = ConcurrentHashMap.newKeySet();

  Session(CandorClient client, VersionVector after) {
    this.client = client;
    this.after = new AtomicReference<>(after);
  }

  /**
   * Returns what the session has seen or may have written, to continue it elsewhere or to store in
   * a cookie. After an interrupted write, it first waits until that write cannot begin any more.
   */
  public VersionVector getVersions() {
    // The fence is read first, because a write clears it only after adding its own version.
    return fence.awaitVersions().merge(getSeenVersions());
  }

  /** Orders later calls after versions that were learned outside this session. */
  public void addVersions(VersionVector versions) {
    after.accumulateAndGet(versions, VersionVector::merge);
  }

  /** Reads a key at an edge. An absent key is an entry without a body. */
  public Entry get(String key) {
    String normalized = Keys.normalize(key);
    HttpResponse<byte[]> response = sendRead(normalized);
    var entry =
        new Entry(
            normalized,
            recordVersions(response).versions().getFirst(),
            response.statusCode() == 404 ? null : response.body(),
            response.statusCode() == 404
                ? ""
                : response.headers().firstValue("Content-Type").orElse(""));
    watchFloors.forEach(floors -> floors.recordRead(entry));
    return entry;
  }

  /** Reads several keys so that no entry is older than the past of another. */
  public Snapshot getSnapshot(List<String> keys) {
    if (keys.isEmpty()) {
      return new Snapshot(List.of(), "");
    }
    HttpResponse<byte[]> response =
        sendRead(Keys.RESERVED_PREFIX + "snapshot?" + formatKeyParameters(keys));
    Snapshot snapshot =
        Snapshot.parse(
            response.body(), String.join(", ", response.headers().allValues("Candor-Inputs")));
    recordSnapshot(snapshot, null);
    return snapshot;
  }

  /**
   * Follows 1 to 4,096 keys until the watch or the client is closed. The session sees each
   * snapshot, and none has a key below a version of it that the session has read or written.
   */
  public Watch watchKeys(List<String> keys, Watch.Listener listener) {
    String target = Keys.RESERVED_PREFIX + "watch?changes&checks_age";
    String parameters = formatKeyParameters(keys);
    Request request =
        target.length() + parameters.length() < MAX_WATCH_TARGET_LENGTH
            ? new Request("GET", target + "&" + parameters, Map.of())
            : new Request(
                "POST",
                target,
                Map.of("Content-Type", "application/x-www-form-urlencoded"),
                parameters.getBytes(StandardCharsets.UTF_8));
    var floors = new VersionFloors(keys.stream().map(Keys::normalize).toList());
    watchFloors.add(floors);
    return client.startWatch(
        () -> addCandorAfter(request),
        floors::isBelowFloor,
        snapshot -> recordSnapshot(snapshot, floors),
        listener,
        () -> watchFloors.remove(floors));
  }

  /**
   * Writes UTF-8 text.
   *
   * @throws IllegalArgumentException if {@code text} has an unpaired surrogate
   */
  public Version put(String key, String text) {
    if (Keys.hasUnpairedSurrogate(text)) {
      throw new IllegalArgumentException(
          "the text for key " + key + " has an unpaired surrogate, which UTF-8 cannot hold");
    }
    return put(key, text.getBytes(StandardCharsets.UTF_8), "text/plain; charset=utf-8");
  }

  /** Writes a key and returns its version once it is durable. {@code contentType} may be empty. */
  public Version put(String key, byte[] body, String contentType) {
    return sendPut(key, body, contentType, Map.of());
  }

  /**
   * Writes a key only if it is present at version {@code expected}.
   *
   * @throws ConflictException if it is not
   */
  public Version putIfMatch(String key, byte[] body, String contentType, Version expected) {
    return sendPut(key, body, contentType, createIfMatch(expected));
  }

  /**
   * Writes a key only if it is absent.
   *
   * @throws ConflictException if it is present
   */
  public Version putIfAbsent(String key, byte[] body, String contentType) {
    return sendPut(key, body, contentType, Map.of("If-None-Match", "*"));
  }

  /** Deletes a key and returns the version of the delete once it is durable. */
  public Version delete(String key) {
    return writeKey(new Request("DELETE", Keys.normalize(key), Map.of()));
  }

  /**
   * Deletes a key only if it is present at version {@code expected}.
   *
   * @throws ConflictException if it is not
   */
  public Version deleteIfMatch(String key, Version expected) {
    return writeKey(new Request("DELETE", Keys.normalize(key), createIfMatch(expected)));
  }

  /** Writes many keys, atomically within each shard, and returns one version per shard. */
  public VersionVector putBatch(Map<String, byte[]> bodiesByKey) {
    return writeBatch(bodiesByKey, List.of());
  }

  /** Writes and then deletes keys, atomically within each shard; returns one version per shard. */
  public VersionVector writeBatch(Map<String, byte[]> bodiesByKey, Collection<String> deletedKeys) {
    List<JsonNode> lines = new ArrayList<>();
    JsonNodeFactory json = JsonNodeFactory.instance;
    bodiesByKey.forEach(
        (key, body) ->
            lines.add(
                json.objectNode()
                    .put("key", Keys.normalize(key))
                    .put("value_base64", Base64.getEncoder().encodeToString(body))));
    deletedKeys.forEach(
        key -> lines.add(json.objectNode().put("key", Keys.normalize(key)).put("delete", true)));
    if (lines.isEmpty()) {
      return VersionVector.EMPTY;
    }
    String body = lines.stream().map(JsonNode::toString).collect(Collectors.joining("\n"));
    return writeKeys(
        Request.createBatch(body), lines.stream().map(line -> line.path("key").asText()).toList());
  }

  /** Invalidates every page that carries one of {@code tags}. */
  public VersionVector purgeTags(List<String> tags) {
    for (String tag : tags) {
      if (!tag.matches("\\p{Graph}+")) {
        throw new IllegalArgumentException(
            "tag \"" + tag + "\" is not printable ASCII without spaces");
      }
    }
    String target = Keys.RESERVED_PREFIX + "purge";
    return tags.isEmpty()
        ? VersionVector.EMPTY
        : sendWrite(
            new Request("POST", target, Map.of("Surrogate-Key", String.join(" ", tags))), target);
  }

  /**
   * Invalidates every variant of the page at {@code path}. A {@code *} is refused, since there are
   * no wildcards; write a literal one as {@code %2A}.
   */
  public VersionVector purgePath(String path) {
    String normalized = Keys.normalize(path);
    return sendWrite(new Request("PURGE", normalized, Map.of()), normalized);
  }

  /** Invalidates the pages at each of {@code paths} and below it. This needs every shard. */
  public VersionVector purgePrefixes(List<String> paths) {
    String target = Keys.RESERVED_PREFIX + "purge";
    String query =
        paths.stream()
            .map(
                path -> "prefix=" + URLEncoder.encode(Keys.normalize(path), StandardCharsets.UTF_8))
            .collect(Collectors.joining("&"));
    return paths.isEmpty()
        ? VersionVector.EMPTY
        : sendWrite(new Request("POST", target + "?" + query, Map.of()), target);
  }

  /**
   * Adds a version that covers everything that {@code connection} has committed or read in a
   * shard's PostgreSQL database, and returns it. Waits until that shard's origin has stored it. It
   * neither leaves a transaction open nor ends the caller's.
   *
   * @throws IllegalStateException if the connection has uncommitted writes, or no origin follows
   *     its database
   */
  public Version recordCommits(Connection connection) throws SQLException {
    int shard = PostgresStatements.queryShard(connection);
    Request request =
        new Request("GET", Keys.RESERVED_PREFIX + "postgres/version?shard=" + shard, Map.of());
    return recordVersions(client.sendToShard(request, shard)).versions().getFirst();
  }

  /**
   * Makes the current PostgreSQL transaction of {@code connection} depend on everything that the
   * session has seen. Contacts no Candor node.
   *
   * @throws IllegalStateException if the connection is in auto-commit mode
   */
  public void declareDependencies(Connection connection) throws SQLException {
    PostgresStatements.emitDependencies(connection, getVersions());
  }

  private Version sendPut(
      String key, byte[] body, String contentType, Map<String, String> condition) {
    return writeKey(
        new Request("PUT", Keys.normalize(key), condition, body)
            .withHeader("Content-Type", contentType));
  }

  private Version writeKey(Request request) {
    return writeKeys(request, List.of(request.target())).versions().getFirst();
  }

  private VersionVector writeKeys(Request request, List<String> keys) {
    VersionVector versions = sendWrite(request, keys.getFirst());
    watchFloors.forEach(floors -> floors.recordWrite(keys, versions));
    return versions;
  }

  /** The watch with {@code ownFloors}, which reports the snapshot, never goes below it anyway. */
  private void recordSnapshot(Snapshot snapshot, @Nullable VersionFloors ownFloors) {
    addVersions(new VersionVector(snapshot.entries().stream().map(Entry::version).toList()));
    watchFloors.stream()
        .filter(floors -> !floors.equals(ownFloors))
        .forEach(floors -> snapshot.entries().forEach(floors::recordRead));
  }

  private VersionVector sendWrite(Request request, String routingKey) {
    VersionVector fenceVersions = fence.getVersions();
    Request ordered =
        request.withHeader("Candor-After", fenceVersions.merge(getSeenVersions()).toString());
    VersionVector versions = recordVersions(client.sendWrite(ordered, routingKey, fence));
    fence.clearIfEqual(fenceVersions);
    return versions;
  }

  private HttpResponse<byte[]> sendRead(String target) {
    return client.sendToEdge(addCandorAfter(new Request("GET", target, Map.of())));
  }

  private Request addCandorAfter(Request request) {
    return request.withHeader("Candor-After", getSeenVersions().toString());
  }

  private VersionVector getSeenVersions() {
    return Objects.requireNonNull(after.get());
  }

  private VersionVector recordVersions(HttpResponse<byte[]> response) {
    VersionVector versions = RequestExecutor.parseVersions(response);
    addVersions(versions);
    client.recordShards(versions);
    return versions;
  }

  private static Map<String, String> createIfMatch(Version expected) {
    return Map.of("If-Match", "\"" + expected + "\"");
  }

  private static String formatKeyParameters(List<String> keys) {
    return keys.stream()
        .map(key -> "key=" + URLEncoder.encode(Keys.normalize(key), StandardCharsets.UTF_8))
        .collect(Collectors.joining("&"));
  }
}
