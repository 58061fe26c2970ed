package dev.candor.server.origin;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.candor.core.node.Address;
import dev.candor.core.node.Replica;
import dev.candor.core.node.ReplicaSet;
import dev.candor.core.node.Topology;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.Ports;
import dev.candor.server.config.ReplicaConfig;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.HttpHandler;
import dev.candor.server.http.Problem;
import dev.candor.server.http.ProblemException;
import dev.candor.server.http.Responses;
import dev.candor.server.metrics.Meters;
import dev.candor.server.replication.OriginStore;
import dev.candor.server.replication.ReplicaAnswer;
import dev.candor.server.replication.ReplicaAnswer.Outcome;
import dev.candor.server.replication.ReplicaRequest;
import dev.candor.server.replication.ShardMembers;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** The admin port's endpoint behind {@code candor shard}. */
public final class ReplicaAdmin implements HttpHandler {
  public static final String PATH = "/shard/replicas";

  /** The cause of a refusal that another origin may not give. */
  public static final String NOT_MEMBER_CAUSE = "not_member";

  public static final int MAX_TIMEOUT_MILLIS = 600_000;

  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(1);

  /** Added to the timeout while a leader waits for a successor that has been current for 10 s. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /**
   * The answer to every request.
   *
   * @param problem why no leader has confirmed the list, which is then this origin's own
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Listing(int shard, long version, List<Entry> replicas, @Nullable String problem) {}

  /**
   * One replica.
   *
   * @param role {@code voter} or {@code learner}
   * @param state {@code leader}, {@code current}, {@code catching_up}, {@code unreachable} or
   *     {@code unknown}
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Entry(
      int id,
      String address,
      int replicationPort,
      URI url,
      String role,
      String state,
      @Nullable String problem) {}

  private final NodeConfig config;
  private final OriginStore store;
  private final ShardMembers members;

  ReplicaAdmin(NodeConfig config, OriginStore store, ShardMembers members) {
    this.config = config;
    this.store = store;
    this.members = members;
  }

  @Override
  public void handle(HttpExchange exchange) {
    int shard = config.origin().shard();
    Integer expected = findNumber(exchange, "shard", 0, Topology.MAX_SHARD_COUNT);
    if (expected != null && expected != shard) {
      throw createConflict("this origin belongs to shard " + shard + ", not to shard " + expected)
          .toException();
    }
    ReplicaRequest request =
        switch (exchange.getMethod().name()) {
          case "GET" -> ReplicaRequest.LIST;
          case "POST" -> new ReplicaRequest(ReplicaRequest.Action.ADD, parseEndpoints(exchange));
          case "DELETE" -> createRemoval(requireParameter(exchange, "replica"));
          default -> null;
        };
    if (request == null) {
      exchange.respond(Responses.createMethodNotAllowed(exchange, "GET, POST, DELETE"));
      return;
    }
    Integer timeoutMillis = findNumber(exchange, "timeout_ms", 0, MAX_TIMEOUT_MILLIS);
    Duration timeout =
        exchange.getMethod().name().equals("GET")
            ? LIST_TIMEOUT
            : timeoutMillis == null ? DEFAULT_TIMEOUT : Duration.ofMillis(timeoutMillis);
    String removedName =
        exchange.getMethod().name().equals("DELETE") ? findParameter(exchange, "replica") : null;
    Address removedAddress = removedName == null ? null : findAddress(removedName);
    exchange.respond(
        CompletableFuture.supplyAsync(
            () -> runRequest(request, removedAddress, timeout), Thread::startVirtualThread));
  }

  /**
   * Answers {@code request}. Unlike an ID, {@code removedAddress} can have been added again, so
   * this origin's own set does not confirm its removal.
   */
  private FullHttpResponse runRequest(
      ReplicaRequest request, @Nullable Address removedAddress, Duration timeout) {
    try {
      ReplicaAnswer answer = repeatRequest(request, timeout);
      if (answer.outcome() == Outcome.DONE
          && removedAddress != null
          && answer.set().findByAddress(removedAddress) != null) {
        String detail = removedAddress + " has been added again; repeat the request";
        answer = new ReplicaAnswer(Outcome.UNAVAILABLE, detail, answer.set(), List.of());
      }
      if (answer.outcome() == Outcome.DONE
          || (request.equals(ReplicaRequest.LIST) && removedAddress == null)) {
        return Responses.createJson(HttpResponseStatus.OK, createListing(answer));
      }
      Problem problem =
          switch (answer.outcome()) {
            case REFUSED -> createConflict(answer.detail());
            case UNKNOWN ->
                new Problem(
                    HttpResponseStatus.GATEWAY_TIMEOUT,
                    "outcome_unknown",
                    answer.detail() + "; repeat the request");
            default ->
                Problem.createRefusal(
                    members.isMember() ? "replicas_unchanged" : NOT_MEMBER_CAUSE, answer.detail());
          };
      return problem.toResponse();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CompletionException(e);
    }
  }

  private ReplicaAnswer repeatRequest(ReplicaRequest request, Duration timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    boolean isHandingOver = false;
    boolean mayBeCommitted = false;
    while (true) {
      if (!members.isMember()) {
        return answerAsFormerMember(request, mayBeCommitted);
      }
      ReplicaAnswer answer = store.submitRequest(request);
      if (answer.outcome() == Outcome.DONE || answer.outcome() == Outcome.REFUSED) {
        return answer;
      }
      isHandingOver |= answer.outcome() == Outcome.HANDING_OVER;
      mayBeCommitted |= answer.outcome() == Outcome.UNKNOWN;
      if (System.nanoTime() - startNanos
          > (isHandingOver ? timeout.plus(HANDOVER_TIMEOUT) : timeout).toNanos()) {
        return mayBeCommitted
            ? new ReplicaAnswer(Outcome.UNKNOWN, answer.detail(), answer.set(), List.of())
            : answer;
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  /** An origin that has passed on its own removal reaches the leader no more. */
  private ReplicaAnswer answerAsFormerMember(ReplicaRequest request, boolean mayBeCommitted) {
    ReplicaSet set = members.getSet();
    Replica replica = request.replica();
    if (set.version() > 0
        && request.action() == ReplicaRequest.Action.REMOVE
        && replica != null
        && !replica.isSameMember(set.findByIndex(replica.index()))) {
      return new ReplicaAnswer(Outcome.DONE, "", set, List.of());
    }
    String detail = "this origin is no replica of shard %d; ask one that is".formatted(set.shard());
    return new ReplicaAnswer(
        mayBeCommitted ? Outcome.UNKNOWN : Outcome.UNAVAILABLE, detail, set, List.of());
  }

  private Listing createListing(ReplicaAnswer answer) {
    ReplicaSet set = answer.set();
    List<Entry> entries = new ArrayList<>();
    for (Replica replica : set.replicas()) {
      ReplicaAnswer.Progress progress =
          answer.progress().isEmpty() ? null : answer.progress().get(entries.size());
      entries.add(
          new Entry(
              replica.id(),
              replica.address().toString(),
              replica.replicationPort(),
              config.getOriginUrl(set.shard(), replica),
              replica.isVoter() ? "voter" : "learner",
              progress == null ? "unknown" : Meters.formatLabel(progress.state()),
              progress == null ? null : progress.problem()));
    }
    return new Listing(
        set.shard(), set.version(), entries, answer.detail().isEmpty() ? null : answer.detail());
  }

  /** A replica that has been removed needs no change, so that the request can be repeated. */
  private ReplicaRequest createRemoval(String name) {
    ReplicaSet set = members.getSet();
    if (set.historyId() == 0) {
      throw Problem.createRefusal(
              NOT_MEMBER_CAUSE, "this origin has not copied its shard; ask another replica")
          .toException();
    }
    Address address = findAddress(name);
    Integer id = address == null ? Integer.valueOf(name) : null;
    for (Replica replica : set.replicas()) {
      if (Objects.equals(id, replica.id()) || replica.address().equals(address)) {
        return new ReplicaRequest(ReplicaRequest.Action.REMOVE, replica);
      }
    }
    if ((id != null && id < set.nextId()) || (address != null && set.wasRemoved(address))) {
      return ReplicaRequest.LIST;
    }
    String detail =
        "shard %d has no replica '%s', but %s"
            .formatted(
                set.shard(),
                name,
                set.replicas().stream()
                    .map(replica -> replica.id() + " at " + replica.address())
                    .toList());
    throw new Problem(HttpResponseStatus.NOT_FOUND, "unknown_replica", detail).toException();
  }

  private static Replica parseEndpoints(HttpExchange exchange) {
    Address address = parseAddress(requireParameter(exchange, "address"));
    String url = findParameter(exchange, "url");
    try {
      return new ReplicaConfig(
              address.host(),
              address.port(),
              findNumber(exchange, "http_port", 1, 65_535),
              findNumber(exchange, "replication_port", 1, 65_535),
              url == null ? null : Ports.parseHttpUrl(url))
          .toReplica();
    } catch (IllegalArgumentException e) {
      throw createBadQuery(String.valueOf(e.getMessage()));
    }
  }

  /** Returns null if {@code name} is an ID. */
  private static @Nullable Address findAddress(String name) {
    return name.matches("[0-9]{1,9}") ? null : parseAddress(name);
  }

  private static Address parseAddress(String text) {
    try {
      return ReplicaConfig.parse(text).getMeshAddress();
    } catch (IllegalArgumentException e) {
      throw createBadQuery(String.valueOf(e.getMessage()));
    }
  }

  private static @Nullable Integer findNumber(
      HttpExchange exchange, String name, int minimum, int maximum) {
    String text = findParameter(exchange, name);
    if (text == null) {
      return null;
    }
    if (!text.matches("[0-9]{1,9}")
        || Integer.parseInt(text) < minimum
        || Integer.parseInt(text) > maximum) {
      throw createBadQuery(
          "%s must be a number from %d to %d, but is '%s'".formatted(name, minimum, maximum, text));
    }
    return Integer.valueOf(text);
  }

  private static String requireParameter(HttpExchange exchange, String name) {
    String text = findParameter(exchange, name);
    if (text == null) {
      throw createBadQuery("the parameter '" + name + "' is required");
    }
    return text;
  }

  private static @Nullable String findParameter(HttpExchange exchange, String name) {
    List<String> values = exchange.getParameters().getOrDefault(name, List.of());
    if (values.size() > 1) {
      throw createBadQuery("the parameter '" + name + "' is repeated");
    }
    return values.isEmpty() ? null : values.getFirst();
  }

  private static ProblemException createBadQuery(String detail) {
    return Problem.createBadRequest("malformed_query", detail).toException();
  }

  private static Problem createConflict(String detail) {
    return new Problem(HttpResponseStatus.CONFLICT, "replica_conflict", detail);
  }
}
