package dev.candor.server.origin;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.client.TickRange;
import dev.candor.client.Version;
import dev.candor.core.origin.ChangeBatch;
import dev.candor.core.origin.Delivery;
import dev.candor.core.origin.IdempotencyKey;
import dev.candor.core.origin.WriteRequest;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.Problem;
import dev.candor.server.http.Requests;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a write, a batch and a purge all take from their request, besides the changes. */
record WriteFields(
    HttpHeaders headers,
    List<Version> after,
    TickRange allowedTicks,
    @Nullable String idempotencyKey,
    long arrivalNanos) {
  static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("Idempotency-Key");
  private static final AsciiString TICKS = AsciiString.cached(TickRange.HEADER);
  private static final int MAX_KEY_LENGTH = 255;

  /** Parses a request whose body has arrived. Runs on the connection's event loop. */
  static WriteFields parse(HttpExchange exchange, NodeContext context) {
    HttpHeaders headers = exchange.getHeaders();
    return new WriteFields(
        headers,
        Requests.parseAfter(headers, context.config().shards().size()),
        parseTicks(headers),
        parseIdempotencyKey(headers),
        exchange.getArrivalNanos());
  }

  boolean isForwarded() {
    return headers.contains(OriginForwarder.SHARD_HEADER);
  }

  WriteRequest createRequest(ConditionalBatch lines) {
    return new WriteRequest(
        lines.changes(),
        after,
        lines.createPrecondition(),
        null,
        new Delivery(arrivalNanos, allowedTicks, createIdempotencyKey(lines)));
  }

  @Nullable IdempotencyKey createIdempotencyKey(ConditionalBatch lines) {
    if (idempotencyKey == null) {
      return null;
    }
    HashValue128 hash = Hashing.xxh3_128().hashCharsTo128Bits(idempotencyKey);
    return new IdempotencyKey(
        hash.getMostSignificantBits(), hash.getLeastSignificantBits(), computeFingerprint(lines));
  }

  WriteFields withIdempotencyKey(String key) {
    return new WriteFields(headers, after, allowedTicks, key, arrivalNanos);
  }

  /** Omits the dependencies and the tick range, which may differ between attempts. */
  private static int computeFingerprint(ConditionalBatch lines) {
    HashStream64 stream = Hashing.komihash5_0().hashStream();
    ChangeBatch changes = lines.changes();
    for (int index = 0; index < changes.size(); index++) {
      byte[] body = changes.getBodyArray(index);
      stream.putString(changes.getKey(index)).putString(changes.getContentType(index));
      stream.putString(String.valueOf(lines.getCondition(index).ifMatch()));
      stream.putString(String.valueOf(lines.getCondition(index).ifNoneMatch()));
      if (body != null) {
        int bodyLength = changes.getBodyLength(index);
        stream.putBytes(body, changes.getBodyOffset(index), bodyLength).putInt(bodyLength);
      }
      stream.putBoolean(body != null);
    }
    return stream.getAsInt();
  }

  private static TickRange parseTicks(HttpHeaders headers) {
    try {
      return headers.contains(TICKS)
          ? TickRange.parse(String.join(",", headers.getAll(TICKS)))
          : TickRange.ALL;
    } catch (IllegalArgumentException e) {
      throw Problem.createBadRequest("malformed_ticks", TICKS + ": " + e.getMessage())
          .toException();
    }
  }

  private static @Nullable String parseIdempotencyKey(HttpHeaders headers) {
    String key = headers.get(IDEMPOTENCY_KEY);
    if (key != null
        && (key.isEmpty()
            || key.length() > MAX_KEY_LENGTH
            || headers.getAll(IDEMPOTENCY_KEY).size() > 1
            || !key.chars().allMatch(character -> character >= ' ' && character <= '~'))) {
      String detail =
          "expected one Idempotency-Key of 1 to " + MAX_KEY_LENGTH + " printable ASCII characters";
      throw Problem.createBadRequest("malformed_idempotency_key", detail).toException();
    }
    return key;
  }
}
