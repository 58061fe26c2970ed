package dev.candor.server.access;

import dev.candor.client.Keys;
import dev.candor.server.config.PathPattern;
import java.net.URI;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The path of an upstream's URL. Its host and port are left out, because nothing shows whether two
 * addresses lead to one application: a server has several names, and may be behind a load balancer.
 *
 * @param path normalized, and without a final slash
 */
record UpstreamPrefix(String path) {
  static UpstreamPrefix parse(URI upstream) {
    String path = Keys.normalizeUrlPath(upstream.getRawPath() + "/").replaceAll("/+", "/");
    return new UpstreamPrefix(path.substring(0, path.length() - 1));
  }

  /**
   * Returns the path under this prefix of what is at {@code otherPath} under {@code other}, or null
   * unless they are different prefixes, and this one contains it.
   */
  @Nullable String translatePath(@Nullable UpstreamPrefix other, String otherPath) {
    if (other == null || path.equals(other.path)) {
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
