package dev.candor.cli.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.client.CandorClient;
import dev.candor.client.CandorException;
import dev.candor.client.Entry;
import dev.candor.client.Session;
import dev.candor.client.Snapshot;
import dev.candor.client.Watch;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** Watches of many keys that send only their changes, on real processes. */
@ExtendWith(PageCluster.Resolver.class)
@Timeout(90)
class WatchChangesIT {
  private final PageCluster pages;
  @AutoClose private final CandorClient client;

  WatchChangesIT(PageCluster pages) {
    this.pages = pages;
    client =
        CandorClient.builder()
            .edges(List.of(pages.edges.getFirst().url()))
            .origins(List.of(pages.cluster.getOrigin(0).url()))
            .build();
  }

  @Test
  void eventAfterTheSnapshotHasOnlyTheChangedEntry() throws Exception {
    List<String> keys = listKeys("/one/", 256);
    URI url = pages.getUrl("/_candor/watch?checks_age&changes&" + formatForm(keys));
    try (HttpClient http = HttpClient.newHttpClient();
        Stream<String> stream =
            http.send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofLines())
                .body()) {
      Iterator<String> lines = stream.iterator();
      // After a stale event on a slow machine, the value arrives in a whole snapshot.
      for (int value = 0; ; value++) {
        String name = lines.next();
        while (!name.equals("event: snapshot") && !name.equals("event: changes")) {
          name = lines.next();
        }
        assertThat(lines.next()).startsWith("id: ");
        byte[] data = lines.next().substring("data: ".length()).getBytes(StandardCharsets.UTF_8);
        List<String> eventKeys =
            Snapshot.parse(data, "").entries().stream().map(Entry::key).toList();
        if (name.equals("event: changes")) {
          assertThat(value).isPositive();
          assertThat(eventKeys).containsExactly("/one/7");
          return;
        }
        assertThat(eventKeys).isEqualTo(keys);
        client.openSession().put("/one/7", Integer.toString(value));
      }
    }
  }

  @Test
  void javaClientFollowsTheLargestWatchInCausalOrder() {
    List<String> keys = listKeys("/many/", 4_096);
    Session writer = client.openSession();
    Map<String, byte[]> bodies = new HashMap<>();
    keys.forEach(key -> bodies.put(key, new byte[] {'0'}));
    writer.putBatch(bodies);
    List<String> events = new CopyOnWriteArrayList<>();
    Watch.Listener listener =
        new Watch.Listener() {
          @Override
          public void onSnapshot(Snapshot snapshot) {
            events.add(
                snapshot.entries().stream().map(Entry::getText).collect(Collectors.joining()));
          }

          @Override
          public void onStale() {}

          @Override
          public void onFailure(CandorException failure) {
            events.add(failure.getMessage());
          }
        };
    try (var _ = client.openSession(writer.getVersions()).watchKeys(keys, listener)) {
      await().atMost(Duration.ofSeconds(30)).until(() -> !events.isEmpty());
      keys.subList(0, 100).forEach(key -> writer.put(key, "1"));
      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> events.getLast().equals("1".repeat(100) + "0".repeat(3_996)));
    }
    assertThat(events).isSorted().allMatch(event -> event.matches("1*0*"));
  }

  @Test
  void postedKeysAreCountedAndAuthorized() throws Exception {
    assertThat(postWatch("", formatForm(listKeys("/", 4_097))).body())
        .contains("invalid_key_count", "1 to 4096", "4097");
    assertThat(postWatch("&key=/a", "key=/b").body()).contains("malformed_query");
    assertThat(postWatch("", "key=/a#&key=/b").body()).contains("malformed_query");
    assertThat(postWatch("", "key=/a&key=/accounts/bob/balance").statusCode()).isEqualTo(401);
    assertThat(postWatch("", "key=/" + "a".repeat(1 << 20)).statusCode()).isEqualTo(413);
  }

  @Test
  void postedWatchAllowsAnOriginOnlyIfEveryRouteListsIt() throws Exception {
    String origin = pages.application.getUrl().toString();
    assertThat(sendPreflight(origin).statusCode()).isEqualTo(204);
    assertThat(sendPreflight("https://other.example").body()).contains("origin_not_allowed");
    Map<String, String> originsByForm =
        Map.of("key=/accounts/bob/a", origin, "key=/accounts/bob/a&key=/other", "");
    originsByForm.forEach(
        (form, expected) ->
            assertThat(
                    PageCluster.getField(
                        postWatch("", form, "Origin", origin), "Access-Control-Allow-Origin"))
                .isEqualTo(expected));
  }

  private HttpResponse<String> sendPreflight(String origin) {
    return pages.cluster.send(
        "OPTIONS",
        pages.getUrl("/_candor/watch"),
        "",
        "Origin",
        origin,
        "Access-Control-Request-Method",
        "POST");
  }

  private HttpResponse<String> postWatch(String query, String form, String... headers) {
    return pages.cluster.send(
        "POST", pages.getUrl("/_candor/watch?checks_age" + query), form, headers);
  }

  private static List<String> listKeys(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }

  private static String formatForm(List<String> keys) {
    return keys.stream().map(key -> "key=" + key).collect(Collectors.joining("&"));
  }
}
