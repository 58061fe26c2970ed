package dev.candor.server.page;

import io.netty.util.NetUtil;
import java.util.Locale;

/** Compares the authorities of URLs and Host fields. */
final class Authorities {
  private Authorities() {}

  /**
   * Returns whether two authorities may name one host, with any ports. A host that is not ASCII, or
   * has an escape, may be any other: its ASCII form depends on the version of IDNA.
   */
  static boolean mayHaveSameHost(String first, String second) {
    return (first + second).chars().anyMatch(code -> code > 0x7F || code == '%')
        || normalizeHost(first).equals(normalizeHost(second));
  }

  private static String normalizeHost(String authority) {
    String host = authority.replaceFirst(":[0-9]*$", "").replaceFirst("\\.$", "");
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    return address == null ? host.toLowerCase(Locale.ROOT) : NetUtil.bytesToIpAddress(address);
  }
}
