package dev.candor.core.node;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The advertised mesh endpoint of a node. TCP and UDP share the port number. */
public record Address(String host, int port) {
  public static Address decode(WireReader reader) {
    return new Address(reader.readString(), reader.readVarInt(65_535));
  }

  public void encode(WireWriter writer) {
    writer.writeString(host);
    writer.writeVarLong(port);
  }

  /** The generated method shares one type profile with all records, and is then not inlined. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Address address && port == address.port && host.equals(address.host);
  }

  @Override
  public int hashCode() {
    return 31 * host.hashCode() + port;
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
