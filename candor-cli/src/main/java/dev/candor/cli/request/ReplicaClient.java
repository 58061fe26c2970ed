package dev.candor.cli.request;

import dev.candor.cli.support.CommandException;
import dev.candor.server.admin.Json;
import dev.candor.server.config.ReplicaConfig;
import dev.candor.server.origin.ReplicaAdmin;
import dev.candor.server.origin.ReplicaAdmin.Entry;
import dev.candor.server.origin.ReplicaAdmin.Listing;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Lists and changes one shard's replicas, through the first of its origins that answers. */
public final class ReplicaClient {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** Added to the timeout, for the time in which a current learner is not yet promoted. */
  private static final Duration PROMOTION_TIMEOUT = Duration.ofSeconds(5);

  private final AdminClient client;
  private final Duration timeout;
  private final List<URI> urls;
  private final @Nullable Integer shard;

  /**
   * Creates a client of the admin ports at {@code urls}, which must serve {@code shard} unless that
   * is null.
   */
  public ReplicaClient(TargetOptions target, List<URI> urls, @Nullable Integer shard)
      throws IOException {
    client = new AdminClient(target);
    timeout = target.getTimeout();
    this.urls = urls;
    this.shard = shard;
  }

  public Listing listReplicas() throws IOException, InterruptedException {
    return sendRequest("GET", new QueryStringEncoder(ReplicaAdmin.PATH));
  }

  /** Adds a learner, and waits for as long as it is catching up, until it is a voter. */
  public Listing addReplica(ReplicaConfig origin) throws IOException, InterruptedException {
    String address = origin.getMeshAddress().toString();
    QueryStringEncoder query = new QueryStringEncoder(ReplicaAdmin.PATH);
    query.addParam("address", address);
    query.addParam("http_port", Integer.toString(origin.getHttpAddress().port()));
    query.addParam("replication_port", Integer.toString(origin.getReplicationAddress().port()));
    if (origin.url() != null) {
      query.addParam("url", origin.url().toString());
    }
    Listing listing = sendRequest("POST", query);
    for (long progressNanos = System.nanoTime(); ; listing = listReplicas()) {
      Entry entry =
          listing.replicas().stream()
              .filter(replica -> replica.address().equals(address))
              .findFirst()
              .orElse(null);
      if (entry != null && entry.role().equals("voter")) {
        return listing;
      }
      if (entry != null && entry.state().equals("catching_up")) {
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > timeout.plus(PROMOTION_TIMEOUT).toNanos()) {
        throw new CommandException(describeStall(address, entry, listing));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Removes the replica with the ID or the mesh address {@code name}. */
  public Listing removeReplica(String name) throws IOException, InterruptedException {
    QueryStringEncoder query = new QueryStringEncoder(ReplicaAdmin.PATH);
    query.addParam("replica", name);
    return sendRequest("DELETE", query);
  }

  private static String describeStall(String address, @Nullable Entry entry, Listing listing) {
    if (entry == null) {
      return address + " was removed before it became a voter";
    }
    String cause =
        Objects.requireNonNullElse(
            entry.problem() != null ? entry.problem() : listing.problem(),
            "too few voters are current");
    return "%s is still a learner: %s. It becomes a voter once it is current, unless you remove it"
        .formatted(address, cause);
  }

  /** Every request can be repeated, also if an origin has stopped while it ran. */
  private Listing sendRequest(String method, QueryStringEncoder query)
      throws IOException, InterruptedException {
    query.addParam(
        "timeout_ms", Long.toString(Math.min(timeout.toMillis(), ReplicaAdmin.MAX_TIMEOUT_MILLIS)));
    if (shard != null) {
      query.addParam("shard", shard.toString());
    }
    Listing unconfirmed = null;
    IOException failure = null;
    for (URI url : urls) {
      var request =
          HttpRequest.newBuilder(url.resolve(query.toString()))
              .method(method, HttpRequest.BodyPublishers.noBody());
      try {
        Listing listing = Json.MAPPER.treeToValue(client.sendRequest(request), Listing.class);
        if (listing.problem() == null) {
          return listing;
        }
        unconfirmed =
            unconfirmed == null || listing.version() > unconfirmed.version()
                ? listing
                : unconfirmed;
      } catch (IOException e) {
        failure = e;
      }
    }
    if (unconfirmed == null) {
      throw Objects.requireNonNull(failure);
    }
    return unconfirmed;
  }
}
