package dev.candor.server.upstream;

import dev.candor.server.http.HttpExchange;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The header fields that a reverse proxy removes and adds (RFC 9110, 7.6). */
public final class ProxyHeaders {
  public static final AsciiString FORWARDED_PROTO = AsciiString.cached("x-forwarded-proto");
  public static final String FORWARDED_FOR = "x-forwarded-for";

  private static final List<AsciiString> HOP_BY_HOP_NAMES =
      Stream.of(
              "connection",
              "keep-alive",
              "proxy-connection",
              "proxy-authenticate",
              "proxy-authentication-info",
              "proxy-authorization",
              "te",
              "trailer",
              "transfer-encoding",
              "upgrade",
              "http2-settings")
          .map(AsciiString::cached)
          .toList();

  /** Frameworks build URLs from these, so one client could change a page that others get. */
  private static final Set<String> URL_OVERRIDE_NAMES =
      Set.of(
          "forwarded",
          "x-forwarded-host",
          "x-forwarded-port",
          "x-forwarded-prefix",
          "x-forwarded-scheme",
          "x-forwarded-ssl",
          "x-forwarded-protocol",
          "x-forwarded-server",
          "x-forwarded-uri",
          "x-forwarded-path",
          "x-host",
          "x-http-host-override",
          "x-original-host",
          "x-original-uri",
          "x-original-url",
          "x-rewrite-url",
          "x-script-name",
          "x-url-scheme",
          "front-end-https",
          "script-name",
          "proxy");

  /**
   * The fields that this edge sets, checks or keys pages by. No other spelling may pass for them.
   */
  private static final Set<String> CONTROLLED_NAMES =
      Set.of(
          "x-forwarded-for",
          "x-forwarded-proto",
          "accept-encoding",
          "candor-after",
          "content-length",
          "transfer-encoding",
          "if-none-match",
          "if-modified-since");

  /** Netty adds fields with this prefix when it converts an HTTP/2 request. */
  private static final String HTTP2_PREFIX = "x-http2-";

  private ProxyHeaders() {}

  /** Returns the non-empty members of a list field, in lower case. */
  public static List<String> parseNames(HttpHeaders headers, CharSequence name) {
    if (!headers.contains(name)) {
      return List.of();
    }
    List<String> members = new ArrayList<>();
    for (String value : headers.getAll(name)) {
      for (String member : value.split(",", -1)) {
        if (!member.isBlank()) {
          members.add(member.strip().toLowerCase(Locale.ROOT));
        }
      }
    }
    return List.copyOf(members);
  }

  /** Returns whether the client used HTTPS, to this edge or to a load balancer in front of it. */
  public static boolean isHttps(boolean isSecurePort, @Nullable String forwardedProto) {
    // Each proxy of a chain may append its own scheme to the client's.
    return isSecurePort
        || (forwardedProto != null && forwardedProto.regionMatches(true, 0, "https", 0, 5));
  }

  /** Returns a field's name as CGI, WSGI, Rack and PHP see it: all punctuation is alike. */
  public static String canonicalizeName(String name) {
    char[] characters = name.toLowerCase(Locale.ROOT).toCharArray();
    for (int index = 0; index < characters.length; index++) {
      char code = characters[index];
      characters[index] = (code >= 'a' && code <= 'z') || (code >= '0' && code <= '9') ? code : '-';
    }
    return new String(characters);
  }

  public static boolean isWebSocketUpgrade(HttpHeaders headers) {
    return headers.containsValue(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true)
        && headers.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE, true);
  }

  public static HttpHeaders addWebSocketUpgrade(HttpHeaders headers) {
    return headers
        .set(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET)
        .set(HttpHeaderNames.CONNECTION, "Upgrade");
  }

  /** Returns a copy of the client's fields that the application may see. */
  public static HttpHeaders copyEndToEnd(HttpExchange exchange) {
    HttpHeaders headers = new DefaultHttpHeaders();
    for (Map.Entry<String, String> field : exchange.getHeaders()) {
      String name = canonicalizeName(field.getKey());
      if (!URL_OVERRIDE_NAMES.contains(name)
          && !name.startsWith(HTTP2_PREFIX)
          && (name.equalsIgnoreCase(field.getKey()) || !CONTROLLED_NAMES.contains(name))) {
        headers.add(field.getKey(), field.getValue());
      }
    }
    removeHopByHop(headers);
    return headers;
  }

  /** Returns the fields of the request to the application server. */
  public static HttpHeaders createForwarded(HttpExchange exchange) {
    HttpHeaders received = exchange.getHeaders();
    HttpHeaders headers = copyEndToEnd(exchange).remove(HttpHeaderNames.EXPECT);
    List<String> clients = new ArrayList<>(headers.getAll(FORWARDED_FOR));
    clients.add(NetUtil.toAddressString(exchange.getRemoteAddress().getAddress()));
    return headers
        .set(FORWARDED_FOR, String.join(", ", clients))
        .set(
            FORWARDED_PROTO,
            isHttps(exchange.isSecure(), received.get(FORWARDED_PROTO)) ? "https" : "http")
        .add(HttpHeaderNames.VIA, "1.1 candor");
  }

  /** Connection cannot remove the fields that frame the message or select its cache key. */
  static void removeHopByHop(HttpHeaders headers) {
    for (String name : parseNames(headers, HttpHeaderNames.CONNECTION)) {
      if (!Set.of("content-length", "host", "authorization").contains(name)) {
        headers.remove(name);
      }
    }
    HOP_BY_HOP_NAMES.forEach(headers::remove);
  }
}
