package dev.candor.core.status;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/**
 * The release of an edge, and hashes of the settings on which edges must agree.
 *
 * @param routesHash covers the routes without their upstreams' addresses
 * @param upstreamsHash covers those addresses, which may differ between regions
 */
public record Configuration(String release, int routesHash, int upstreamsHash, int accessHash) {
  /** The {@code accessHash} of an edge that has failed to apply changed settings or credentials. */
  public static final int UNAPPLIED_HASH = -1;

  public static String formatHash(int hash) {
    return "%08x".formatted(hash);
  }

  static Configuration decode(WireReader reader) {
    return new Configuration(
        reader.readString(), reader.readInt(), reader.readInt(), reader.readInt());
  }

  void encode(WireWriter writer) {
    writer.writeString(release);
    writer.writeInt(routesHash);
    writer.writeInt(upstreamsHash);
    writer.writeInt(accessHash);
  }
}
