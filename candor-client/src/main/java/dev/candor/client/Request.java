package dev.candor.client;

import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * A request that any edge, or any origin, can take.
 *
 * @param target the escaped path and query
 */
record Request(String method, String target, Map<String, String> headers, byte[] body) {
  /**
   * A path without a query that some proxies change. The node compares it with the one that
   * arrives.
   */
  private static final Pattern REWRITABLE_PATH = Pattern.compile("(?![^?]*\\?).*(?:[%;]|//).*");

  Request(String method, String target, Map<String, String> headers) {
    this(method, target, headers, new byte[0]);
  }

  static Request createBatch(String lines) {
    return new Request(
        "POST",
        Keys.RESERVED_PREFIX + "batch",
        Map.of("Content-Type", "application/jsonl"),
        lines.getBytes(StandardCharsets.UTF_8));
  }

  Request withHeader(String name, String value) {
    Map<String, String> extended = new HashMap<>(headers);
    if (!value.isEmpty()) {
      extended.put(name, value);
    }
    return new Request(method, target, extended, body);
  }

  boolean isWrite() {
    return !method.equals("GET");
  }

  HttpRequest toHttpRequest(URI node, Duration timeout) {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(URI.create(node + target))
            .timeout(timeout)
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    headers.forEach(builder::header);
    if (REWRITABLE_PATH.matcher(target).matches()) {
      builder.header("Candor-Path", target);
    }
    return builder.build();
  }
}
