package dev.candor.simulator.scenario;

import dev.candor.checker.Promise;
import dev.candor.client.Version;
import dev.candor.core.node.Peer;
import dev.candor.core.page.CachedPage;
import dev.candor.core.page.Field;
import dev.candor.core.page.PageRequest;
import dev.candor.core.page.PageResult;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.page.Renderer;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.cluster.Cluster;
import dev.candor.simulator.cluster.Invariant;
import dev.candor.simulator.cluster.SimulatedEdge;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Readers and purgers of rendered pages. A page enters the history as a read of each input, so the
 * checker judges it like a snapshot. Tags and privacy are invariants here.
 */
final class PageWorkload {
  private static final int PAGE_COUNT = 8;

  private record Purge(int rowRevision, long acknowledgedNanos) {}

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final Choices choices;
  private final List<SimulatedPage> pages = new ArrayList<>();
  private final Map<SimulatedPage, List<Purge>> purges = new LinkedHashMap<>();

  /** Creates pages over {@code keys}; the second half of them is also purged. */
  PageWorkload(Cluster cluster, Choices choices, Supplier<String> keys, boolean isFaultFree) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.choices = choices;
    SimulatedPage.Kind[] kinds = SimulatedPage.Kind.values();
    for (int index = 0; index < PAGE_COUNT; index++) {
      List<String> inputs = Stream.generate(keys).limit(choices.drawInt(1, 5)).distinct().toList();
      var page =
          new SimulatedPage(
              cluster,
              choices,
              findPath("/pages/" + index + "/", inputs.getFirst()),
              inputs,
              kinds[index % kinds.length]);
      pages.add(page);
      if (index >= PAGE_COUNT / 2) {
        purges.put(page, new ArrayList<>());
      } else if (isFaultFree
          && page.kind != SimulatedPage.Kind.UNORDERED
          && cluster.getSpec().cacheEntryCount() >= 1_000) {
        page.forbidRepeatedRenders();
      }
      page.setSlowRenderProbability(0.05);
      scheduler.scheduleAfter(2 * Scheduler.SECOND, () -> page.setSlowRenderProbability(0));
    }
  }

  SimulatedPage drawPage() {
    return choices.drawElement(pages);
  }

  /** Changes the row behind a page, and then purges the page's tag or path. */
  void purgeRandomPage() {
    SimulatedPage page = choices.drawElement(List.copyOf(purges.keySet()));
    int revision = page.updateRow();
    String key =
        choices.drawChance(0.5) ? PurgeKeys.forTag(page.path) : PurgeKeys.forPath(page.path);
    Consumer<@Nullable Version> callback =
        version -> {
          if (version != null) {
            listPurges(page).add(new Purge(revision, scheduler.getNowNanos()));
          }
        };
    SimulatedEdge edge = choices.drawElement(cluster.getEdges());
    edge.runOnHttpThread(
        () ->
            edge.getHost().executeTask(nowNanos -> edge.getPages().purge(key, callback, nowNanos)));
  }

  /** Reads a page as the server does, and reports the inputs that it shows. */
  void readPage(
      SimulatedEdge edge, SimulatedPage page, List<Version> after, Consumer<ReadResult> callback) {
    String user = "user-" + choices.drawInt(1, 3);
    int requiredRevision = findRequiredRevision(page);
    PageRequest request = new PageRequest(page.path, List.of(new Field("user", user)));
    AtomicReference<SimulatedPage.@Nullable Content> ownContent = new AtomicReference<>();
    Consumer<PageResult> onResult =
        result -> {
          SimulatedPage.Content content = null;
          if (result instanceof PageResult.Served served) {
            content =
                served.page() == null ? ownContent.get() : page.getContent(served.page().getPage());
          }
          if (content != null) {
            checkContent(page, content, user, requiredRevision);
            callback.accept(new ReadResult.Served(content.values(), ReadResult.Source.MISS));
          } else {
            callback.accept(
                result instanceof PageResult.Refused refused
                    ? refused.refusal()
                    : new ReadResult.Refused(ReadResult.Cause.OVERLOADED, 0));
          }
        };
    edge.runOnHttpThread(
        () -> {
          Host host = edge.getHost();
          CachedPage hit =
              edge.getPages().findHit(page.path, request, after, host.getLeaseClock().readNanos());
          if (hit != null) {
            onResult.accept(new PageResult.Served(hit, hit.getVersions(), ReadResult.Source.HIT));
          } else {
            Renderer renderer = createRenderer(edge, page, request, ownContent::set);
            host.executeTask(
                nowNanos -> edge.getPages().read(request, after, renderer, onResult, nowNanos));
          }
        });
  }

  private static Renderer createRenderer(
      SimulatedEdge edge,
      SimulatedPage page,
      PageRequest request,
      Consumer<SimulatedPage.@Nullable Content> contentListener) {
    Host host = edge.getHost();
    Peer run = host.getPeer();
    return (ticks, _, callback) ->
        page.render(
            edge,
            request,
            ticks,
            (outcome, content) -> {
              contentListener.accept(content);
              if (host.isRunning() && host.getPeer().equals(run)) {
                host.executeTask(nowNanos -> callback.onRendered(outcome, nowNanos));
              }
            });
  }

  private static void checkContent(
      SimulatedPage page, SimulatedPage.Content content, String user, int requiredRevision) {
    Invariant.PURGE_FRESHNESS.require(
        content.rowRevision() >= requiredRevision,
        () ->
            page.path
                + " shows revision "
                + content.rowRevision()
                + " over 1 s after the purge of revision "
                + requiredRevision);
    boolean isPersonal =
        page.kind == SimulatedPage.Kind.PRIVATE || page.kind == SimulatedPage.Kind.VARIED;
    Invariant.PAGE_PRIVACY.require(
        !isPersonal || content.user().equals(user),
        () -> user + " got " + page.path + " of " + content.user());
  }

  private int findRequiredRevision(SimulatedPage page) {
    return listPurges(page).stream()
        .filter(
            purge -> scheduler.getNowNanos() - purge.acknowledgedNanos > Promise.FRESHNESS_NANOS)
        .mapToInt(Purge::rowRevision)
        .max()
        .orElse(0);
  }

  private List<Purge> listPurges(SimulatedPage page) {
    return purges.getOrDefault(page, List.of());
  }

  /** Puts the page's tag on an input's shard, since the checker sees only the inputs. */
  private String findPath(String prefix, String input) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> prefix + number)
        .filter(
            path -> cluster.getShardOf(PurgeKeys.forTag(path)).equals(cluster.getShardOf(input)))
        .findFirst()
        .orElseThrow();
  }
}
