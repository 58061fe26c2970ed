package dev.candor.simulator.scenario;

import dev.candor.client.Version;
import dev.candor.core.fill.Value;
import dev.candor.core.page.Dependency;
import dev.candor.core.page.Page;
import dev.candor.core.page.PageRequest;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.page.RenderOutcome;
import dev.candor.core.page.SealedTicks;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.cluster.Cluster;
import dev.candor.simulator.cluster.Invariant;
import dev.candor.simulator.cluster.SimulatedEdge;
import dev.candor.simulator.engine.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One page of a simulated application. It shows a snapshot of its keys, and the revision of a
 * database row that the mesh knows only through the page's tag.
 */
final class SimulatedPage {
  private static final long FAILOVER_NANOS = 400 * Scheduler.MILLISECOND;

  /** How the application treats the page. */
  enum Kind {
    SHARED,
    /** Varies by the user. */
    VARIED,
    /** Must not be stored or shared. */
    PRIVATE,
    /** Does not forward {@code Candor-After}. */
    UNORDERED
  }

  /** What one response shows. */
  record Content(List<Value> values, int rowRevision, String user) {}

  final String path;
  final List<String> keys;
  final Kind kind;

  private final Cluster cluster;
  private final Choices choices;
  private final List<Content> contents = new ArrayList<>();
  private final Set<List<Object>> renderedStates = new HashSet<>();
  private int rowRevision;
  private boolean isRepeatForbidden;
  private double slowRenderProbability;

  SimulatedPage(Cluster cluster, Choices choices, String path, List<String> keys, Kind kind) {
    this.cluster = cluster;
    this.choices = choices;
    this.path = path;
    this.keys = keys;
    this.kind = kind;
  }

  /** Changes the row, and returns its new revision. */
  int updateRow() {
    return ++rowRevision;
  }

  /** Fails the run if a region renders the same versions twice, which only a purge can excuse. */
  void forbidRepeatedRenders() {
    isRepeatForbidden = true;
  }

  /** Sets the share of renders that outlast a lease. */
  void setSlowRenderProbability(double probability) {
    slowRenderProbability = probability;
  }

  Content getContent(Page page) {
    return contents.get(ByteBuffer.wrap(page.body()).getInt());
  }

  /** Renders a request that {@code edge} has sent. Without a snapshot, the content is null. */
  void render(
      SimulatedEdge edge,
      PageRequest request,
      SealedTicks ticks,
      BiConsumer<RenderOutcome, @Nullable Content> callback) {
    int revision = rowRevision;
    String user = Objects.requireNonNull(request.getField("user"));
    long delayNanos =
        choices.drawChance(slowRenderProbability)
            ? choices.drawNanos(900, 2_500)
            : choices.drawNanos(1, 60);
    readSnapshot(
        edge,
        new ReadRequest(keys, kind == Kind.UNORDERED ? List.of() : ticks.toVector().versions()),
        result -> {
          Content content =
              result instanceof ReadResult.Served served
                  ? new Content(served.values(), revision, user)
                  : null;
          RenderOutcome outcome =
              content == null
                  ? new RenderOutcome.Unshared(List.of())
                  : createOutcome(edge, request, ticks, content);
          cluster.getScheduler().scheduleAfter(delayNanos, () -> callback.accept(outcome, content));
        });
  }

  /** Reads at any edge and, as the client library would, fails over to {@code fallback}. */
  private void readSnapshot(
      SimulatedEdge fallback, ReadRequest request, Consumer<ReadResult> callback) {
    AtomicBoolean isAnswered = new AtomicBoolean();
    Consumer<ReadResult> answerOnce =
        result -> {
          if (!isAnswered.getAndSet(true)) {
            callback.accept(result);
          }
        };
    SimulatedEdge first = choices.drawElement(cluster.getEdges());
    cluster
        .getScheduler()
        .scheduleAfter(
            1,
            () ->
                first.readKeys(
                    request,
                    result -> {
                      if (result instanceof ReadResult.Served) {
                        answerOnce.accept(result);
                      }
                    }));
    cluster
        .getScheduler()
        .scheduleAfter(
            FAILOVER_NANOS,
            () -> {
              if (!isAnswered.get()) {
                fallback.readKeys(request, answerOnce);
              }
            });
  }

  private RenderOutcome createOutcome(
      SimulatedEdge edge, PageRequest request, SealedTicks ticks, Content content) {
    List<Dependency> dependencies = new ArrayList<>();
    for (Value value : content.values) {
      Version after =
          kind == Kind.UNORDERED ? null : ticks.toVector().getVersion(value.version().shard());
      dependencies.add(
          new Dependency(
              keys.get(dependencies.size()), value.version(), after == null ? 0 : after.tick()));
    }
    if (kind == Kind.PRIVATE) {
      return new RenderOutcome.Unshared(dependencies);
    }
    List<String> varyNames = kind == Kind.VARIED ? List.of("user") : List.of();
    String variantKey = request.getVariantKey(path, varyNames);
    List<Object> state =
        List.of(edge.getHost().getRegionIndex(), variantKey, List.copyOf(dependencies));
    Invariant.ONE_RENDER.require(
        !isRepeatForbidden || renderedStates.add(state), () -> "a region rendered twice: " + state);
    dependencies.addAll(
        ticks.createDependencies(PurgeKeys.forPath(path), dependencies, cluster.getTopology()));
    dependencies.addAll(
        ticks.createDependencies(PurgeKeys.forTag(path), dependencies, cluster.getTopology()));
    byte[] body = ByteBuffer.allocate(Integer.BYTES).putInt(contents.size()).array();
    contents.add(content);
    return new RenderOutcome.Storable(
        new Page(
            variantKey,
            varyNames,
            dependencies,
            Page.UNLIMITED_LIFETIME_MILLIS,
            200,
            List.of(),
            body,
            true),
        0);
  }
}
