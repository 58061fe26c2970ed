package dev.candor.server.http;

import io.netty.util.AsciiString;

/** Names of the header fields that Netty does not define. */
public final class CandorHeaders {
  public static final AsciiString VERSION = AsciiString.cached("Candor-Version");
  public static final AsciiString AFTER = AsciiString.cached("Candor-After");
  public static final AsciiString INPUTS = AsciiString.cached("Candor-Inputs");
  public static final AsciiString CACHE_STATUS = AsciiString.cached("Cache-Status");

  /** The value of {@link #CACHE_STATUS} for a hit. */
  public static final String HIT_STATUS = "candor; hit";

  private CandorHeaders() {}
}
