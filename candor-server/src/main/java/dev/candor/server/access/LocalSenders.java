package dev.candor.server.access;

import dev.candor.server.config.NodeConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the requests that a local browser sends on behalf of another site, which {@code
 * access.allow_anonymous} does not admit.
 */
final class LocalSenders {

  private static final Pattern LOOPBACK_ORIGIN =
      Pattern.compile("https?://(?:localhost|127(?:\\.[0-9]+){3}|\\[::1])(?::[0-9]+)?");
  private static final Pattern PORT = Pattern.compile(":[0-9]*$");

  /** The hosts that no DNS server resolves: address literals, and localhost (RFC 6761). */
  private static final Pattern FIXED_HOST = Pattern.compile("[0-9.]*|\\[.*]|(?:.*\\.)?localhost");

  /** The names that nobody can register: single labels, and the reserved top-level domains. */
  private static final Pattern PRIVATE_HOST =
      Pattern.compile("[^.]*|.*\\.(?:test|example|invalid|internal)");

  private final Set<String> configuredHosts;

  /** Keeps the patterns off the hit path. */
  private volatile String lastLocalAuthority = "";

  LocalSenders(NodeConfig config) {
    configuredHosts =
        Stream.concat(
                Stream.of(
                    config.listen().host(),
                    config.listen().adminHost(),
                    config.listen().advertisedHost()),
                config.shards().stream()
                    .flatMap(List::stream)
                    .map(replica -> replica.getMeshAddress().host()))
            .filter(Objects::nonNull)
            .map(host -> host.toLowerCase(Locale.ROOT))
            .collect(Collectors.toSet());
  }

  /** Ignores Host, which a write need not pass: a browser sends Origin with it. */
  boolean isLocalRequest(Function<AsciiString, @Nullable String> fields) {
    String origin = fields.apply(HttpHeaderNames.ORIGIN);
    return origin == null || LOOPBACK_ORIGIN.matcher(origin).matches();
  }

  /**
   * Also checks Host. A GET from a site whose name resolves to loopback has no Origin, so only its
   * Host shows that site.
   */
  boolean isLocalAdminRequest(Function<AsciiString, @Nullable String> fields) {
    return isLocalRequest(fields) && isOwnHost(parseHost(getAuthority(fields)));
  }

  /** Returns whether Host is a name that public DNS can delegate, and that is not this node's. */
  boolean hasForeignHost(Function<AsciiString, @Nullable String> fields) {
    String authority = getAuthority(fields);
    if (authority.equals(lastLocalAuthority)) {
      return false;
    }
    String host = parseHost(authority);
    boolean isLocal = isOwnHost(host) || PRIVATE_HOST.matcher(host).matches();
    if (isLocal) {
      lastLocalAuthority = authority;
    }
    return !isLocal;
  }

  private boolean isOwnHost(String host) {
    return FIXED_HOST.matcher(host).matches() || configuredHosts.contains(host);
  }

  private static String getAuthority(Function<AsciiString, @Nullable String> fields) {
    return Objects.requireNonNullElse(fields.apply(HttpHeaderNames.HOST), "");
  }

  private static String parseHost(String authority) {
    return PORT.matcher(authority).replaceFirst("").toLowerCase(Locale.ROOT);
  }
}
