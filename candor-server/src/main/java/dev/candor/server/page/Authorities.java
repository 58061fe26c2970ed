package dev.candor.server.page;

import io.netty.util.NetUtil;
import java.net.IDN;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Locale;

/** Compares the authorities of URLs and Host fields. */
final class Authorities {
  private Authorities() {}

  /**
   * Returns whether two authorities name one host, in any spelling and with any ports. Each
   * character stands for one byte, as in a field's value.
   */
  static boolean hasSameHost(String first, String second) {
    return normalizeHost(first).equals(normalizeHost(second));
  }

  private static String normalizeHost(String authority) {
    String host = decodeHost(authority.replaceFirst(":[0-9]*$", "")).replaceFirst("\\.$", "");
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    return address == null ? host.toLowerCase(Locale.ROOT) : NetUtil.bytesToIpAddress(address);
  }

  private static String decodeHost(String host) {
    String text = new String(host.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
    try {
      return IDN.toASCII(URLDecoder.decode(text, StandardCharsets.UTF_8), IDN.ALLOW_UNASSIGNED);
    } catch (RuntimeException e) {
      // A malformed host has no other spelling. For an overlong label, IDN throws no subclass.
      return host;
    }
  }
}
