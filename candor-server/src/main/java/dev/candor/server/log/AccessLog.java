package dev.candor.server.log;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.candor.core.cache.HeapShare;
import dev.candor.server.ProcessHeap;
import dev.candor.server.access.AccessControl;
import dev.candor.server.http.CandorHeaders;
import dev.candor.server.http.DirectRequest;
import dev.candor.server.http.DirectResponse;
import dev.candor.server.http.HttpExchange;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Writes one line for each response of a client port. It copies only the fields named here and
 * omits the query, so no token reaches the file.
 */
public final class AccessLog {
  private static final int MAX_QUEUED_COUNT = 1 << 14;
  private static final int MAX_VALUE_LENGTH = 1_024;

  /** A queued line whose values have up to {@link #USUAL_TEXT_LENGTH} characters. */
  private static final int LINE_BYTES = 512;

  private static final int USUAL_TEXT_LENGTH = 192;
  private static final Duration BATCH_DELAY = Duration.ofMillis(10);
  private static final AsciiString TRACEPARENT = AsciiString.cached("traceparent");
  private static final Pattern TRACE_CONTEXT =
      Pattern.compile("[0-9a-f]{2}-([0-9a-f]{32})-[0-9a-f]{16}-.*");

  private final JsonLinesFile file;
  private final String nodeName;
  private final AccessControl access;
  private final @Nullable LeaseAges leaseAges;

  /** {@code leaseAges} is null at an origin. */
  public AccessLog(
      JsonLinesFile file, String nodeName, AccessControl access, @Nullable LeaseAges leaseAges) {
    this.leaseAges = leaseAges;
    this.file = file;
    this.nodeName = nodeName;
    this.access = access;
  }

  public static JsonLinesFile openFile(Path path) throws IOException {
    // Half of the share is for the lines' usual size, and half for long values.
    long halfBytes = ProcessHeap.getSize(1).getShareBytes(HeapShare.ACCESS_LOG) / 2;
    int maxCount = (int) Math.min(MAX_QUEUED_COUNT, halfBytes / LINE_BYTES);
    return new JsonLinesFile(path, maxCount, halfBytes, BATCH_DELAY);
  }

  void recordArrival() {
    if (leaseAges != null) {
      leaseAges.updateSamples();
    }
  }

  LeaseAges.@Nullable Arrival findArrival(long startNanos) {
    return leaseAges == null ? null : leaseAges.findArrival(startNanos);
  }

  void recordResponse(
      HttpExchange exchange,
      HttpResponse head,
      LeaseAges.@Nullable Arrival arrival,
      long durationNanos) {
    HttpHeaders request = exchange.getHeaders();
    HttpHeaders response = head.headers();
    String versions = response.get(CandorHeaders.VERSION);
    String cacheStatus = RequestObserver.findCacheStatus(response);
    file.append(
        new Line(
            nodeName,
            System.currentTimeMillis(),
            exchange.getRemoteAddress(),
            truncate(exchange.getMethod().name()),
            truncate(exchange.getPath()),
            head.status().code(),
            durationNanos,
            computeAgeNanos(arrival, versions, cacheStatus, durationNanos),
            access.findSubject(access.getAuthorization(request)),
            truncate(request.get(TRACEPARENT)),
            truncate(request.get(CandorHeaders.AFTER)),
            truncate(versions),
            truncate(response.get(CandorHeaders.INPUTS)),
            truncate(cacheStatus),
            response.get(HttpHeaderNames.CONTENT_LENGTH)));
  }

  void recordDirect(
      String path,
      DirectRequest request,
      DirectResponse response,
      LeaseAges.@Nullable Arrival arrival,
      long durationNanos) {
    String head = response.getHeadText();
    String versions = findField(head, CandorHeaders.VERSION);
    String cacheStatus = findField(head, CandorHeaders.CACHE_STATUS);
    int statusOffset = "HTTP/1.1 ".length();
    file.append(
        new Line(
            nodeName,
            System.currentTimeMillis(),
            request.getRemoteAddress(),
            "GET",
            truncate(path),
            Integer.parseInt(head, statusOffset, statusOffset + 3, 10),
            durationNanos,
            computeAgeNanos(arrival, versions, cacheStatus, durationNanos),
            access.findSubject(access.getAuthorization(request)),
            truncate(request.getField(TRACEPARENT)),
            truncate(request.getField(CandorHeaders.AFTER)),
            truncate(versions),
            truncate(findField(head, CandorHeaders.INPUTS)),
            truncate(cacheStatus),
            findField(head, HttpHeaderNames.CONTENT_LENGTH)));
  }

  /**
   * Returns -1 unless the read rule has admitted the answer, which a passed-through one has not.
   */
  private static long computeAgeNanos(
      LeaseAges.@Nullable Arrival arrival,
      @Nullable String versions,
      @Nullable String cacheStatus,
      long durationNanos) {
    return arrival == null
            || versions == null
            || cacheStatus == null
            || cacheStatus.contains("fwd=bypass")
            || cacheStatus.contains("fwd=method")
        ? -1
        : arrival.computeAgeNanos(versions, durationNanos);
  }

  /** Returns the value of the last field called {@code name} in an encoded head. */
  private static @Nullable String findField(String head, AsciiString name) {
    String text = name.toString();
    String value = null;
    for (int start = head.indexOf('\n') + 1, end;
        (end = head.indexOf('\r', start)) > start;
        start = end + 2) {
      int valueStart = start + text.length() + 2;
      if (valueStart <= end
          && head.charAt(valueStart - 2) == ':'
          && head.regionMatches(true, start, text, 0, text.length())) {
        value = head.substring(valueStart, end);
      }
    }
    return value;
  }

  private static @Nullable String truncate(@Nullable String value) {
    return value == null || value.length() <= MAX_VALUE_LENGTH
        ? value
        : value.substring(0, MAX_VALUE_LENGTH);
  }

  private record Line(
      String node,
      long unixMillis,
      @Nullable InetSocketAddress client,
      @Nullable String method,
      @Nullable String path,
      int status,
      long durationNanos,
      long provenAgeNanos,
      @Nullable String subject,
      @Nullable String traceContext,
      @Nullable String after,
      @Nullable String version,
      @Nullable String inputs,
      @Nullable String cacheStatus,
      @Nullable String contentLength)
      implements JsonLinesFile.Line {
    @Override
    public int getExcessBytes() {
      int length =
          getLength(method)
              + getLength(path)
              + getLength(subject)
              + getLength(traceContext)
              + getLength(after)
              + getLength(version)
              + getLength(inputs)
              + getLength(cacheStatus);
      return Math.max(0, length - USUAL_TEXT_LENGTH);
    }

    private static int getLength(@Nullable String value) {
      return value == null ? 0 : value.length();
    }

    @Override
    public void writeFields(JsonGenerator generator) throws IOException {
      Matcher trace = traceContext == null ? null : TRACE_CONTEXT.matcher(traceContext);
      writeText(generator, "time", Instant.ofEpochMilli(unixMillis).toString());
      writeText(generator, "node", node);
      writeText(generator, "client", client == null ? null : client.getHostString());
      writeText(generator, "method", method);
      writeText(generator, "path", path);
      generator.writeNumberField("status", status);
      if (contentLength != null
          && contentLength.length() <= 18
          && contentLength.chars().allMatch(Character::isDigit)
          && !contentLength.isEmpty()) {
        generator.writeNumberField("bytes", Long.parseLong(contentLength));
      }
      generator.writeNumberField("duration_micros", durationNanos / 1_000);
      if (provenAgeNanos >= 0) {
        generator.writeNumberField("proven_age_ms", Math.ceilDiv(provenAgeNanos, 1_000_000));
      }
      writeText(generator, "subject", subject);
      writeText(generator, "cache_status", cacheStatus);
      writeText(generator, "version", version);
      writeText(generator, "inputs", inputs);
      writeText(generator, "after", after);
      writeText(generator, "trace_id", trace != null && trace.matches() ? trace.group(1) : null);
    }

    private static void writeText(JsonGenerator generator, String name, @Nullable String value)
        throws IOException {
      if (value != null) {
        generator.writeStringField(name, value);
      }
    }
  }
}
