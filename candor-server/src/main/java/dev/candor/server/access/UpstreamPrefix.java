package dev.candor.server.access;

import dev.candor.client.Keys;
import dev.candor.server.config.PathPattern;
import dev.candor.server.config.Ports;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of an application server that an upstream's URL names, however that is spelled.
 *
 * @param server the lower-case host and the port
 * @param path normalized, and without a final slash
 */
record UpstreamPrefix(String server, String path) {
  static UpstreamPrefix parse(URI upstream) {
    String path = Keys.normalizeUrlPath(upstream.getRawPath() + "/").replaceAll("/+", "/");
    return new UpstreamPrefix(
        Ports.getAddress(upstream).toString().toLowerCase(Locale.ROOT),
        path.substring(0, path.length() - 1));
  }

  /**
   * Returns the path under this prefix of what is at {@code otherPath} under {@code other}, or null
   * unless they are different prefixes on one server, and this one contains it.
   */
  @Nullable String translatePath(@Nullable UpstreamPrefix other, String otherPath) {
    if (other == null || path.equals(other.path) || !server.equals(other.server)) {
      return null;
    }
    List<String> prefix = List.of(path.split("/", -1));
    List<String> forwarded = List.of((other.path + otherPath).split("/", -1));
    boolean isContained =
        forwarded.size() >= prefix.size()
            && IntStream.range(0, prefix.size())
                .allMatch(
                    index ->
                        PathPattern.decodeSegment(prefix.get(index))
                            .equalsIgnoreCase(PathPattern.decodeSegment(forwarded.get(index))));
    return isContained
        ? "/" + String.join("/", forwarded.subList(prefix.size(), forwarded.size()))
        : null;
  }
}
