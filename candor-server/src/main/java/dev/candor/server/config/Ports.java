package dev.candor.server.config;

import dev.candor.core.node.Address;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The default port layout: a node uses consecutive ports, beginning with its mesh port. */
public final class Ports {
  public static final int DEFAULT_ORIGIN_MESH_PORT = 7400;
  public static final int DEFAULT_EDGE_MESH_PORT = 7500;
  public static final int HTTP_OFFSET = 1;
  public static final int ADMIN_OFFSET = 2;
  public static final int REPLICATION_OFFSET = 3;
  public static final int PORTS_PER_NODE = 4;
  private static final int MAX_PORT = 65_535;

  /** {@link URI#getHost} rejects the underscores in the service names of container platforms. */
  private static final Pattern AUTHORITY =
      Pattern.compile("(?:[^@]*@)?(?:([\\w.-]+)|\\[([^]]+)])(?::([0-9]{1,5}))?");

  private Ports() {}

  /** Parses {@code host}, {@code host:port} or {@code [::1]:port}. */
  public static Address parseAddress(String text, int defaultPort) {
    Matcher authority = AUTHORITY.matcher(text);
    if (!authority.matches()
        || text.contains("@")
        || (authority.group(2) != null && !NetUtil.isValidIpV6Address(authority.group(2)))) {
      throw new IllegalArgumentException("expected HOST or HOST:PORT, but found '" + text + "'");
    }
    int port = authority.group(3) == null ? defaultPort : Integer.parseInt(authority.group(3));
    requireValid(port, "");
    return new Address(authority.group(authority.group(1) == null ? 2 : 1), port);
  }

  /** Parses an absolute {@code http} or {@code https} URL. */
  public static URI parseHttpUrl(String text) {
    if (!text.matches("https?://.+")
        || !AUTHORITY.matcher(String.valueOf(URI.create(text).getRawAuthority())).matches()
        || text.contains(":///")) {
      throw new IllegalArgumentException(
          "expected a URL such as http://HOST:PORT, but found '" + text + "'");
    }
    return URI.create(text);
  }

  /** Returns the host and port of a URL from {@link #parseHttpUrl}. */
  public static Address getAddress(URI url) {
    return parseAddress(
        url.getRawAuthority().replaceFirst(".*@", ""), url.getScheme().equals("https") ? 443 : 80);
  }

  /** Returns whether only this host can connect to {@code address}. */
  public static boolean isLoopback(InetSocketAddress address) {
    return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
  }

  /** Validates a port whose default is {@code meshPort + offset}. */
  static void requireValid(
      @Nullable Integer port, @Nullable Integer meshPort, int offset, String setting) {
    requireValid(port, setting);
    ConfigException.require(
        port != null || meshPort == null || meshPort + offset <= MAX_PORT,
        "mesh_port",
        meshPort + " leaves no room for " + setting + ", which is " + offset + " higher");
  }

  static void requireValid(@Nullable Integer port, String setting) {
    ConfigException.require(
        port == null || (port >= 1 && port <= MAX_PORT),
        setting,
        "port " + port + " is not from 1 to " + MAX_PORT);
  }
}
