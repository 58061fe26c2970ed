package dev.candor.core.page;

import dev.candor.core.wire.Lane;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;

/**
 * A response that a shared cache may store.
 *
 * @param variantKey {@link FieldSource#getVariantKey} of the request that it answered
 * @param lifetimeMillis the age at which it expires even though no dependency has changed
 * @param isSharedWithCookies whether a request with a Cookie field may get this page
 * @param body never modified
 * @param isOversized whether the body is too large to be sent to another edge
 */
public record Page(
    String variantKey,
    List<String> varyNames,
    List<Dependency> dependencies,
    long lifetimeMillis,
    int status,
    List<Field> fields,
    byte[] body,
    boolean isSharedWithCookies,
    boolean isOversized) {
  public static final int MAX_BODY_BYTES = Lane.MAX_MESSAGE_BYTES / 2;
  public static final long UNLIMITED_LIFETIME_MILLIS = Long.MAX_VALUE / 4;

  /** Creates a page that may be sent to other edges. */
  public Page(
      String variantKey,
      List<String> varyNames,
      List<Dependency> dependencies,
      long lifetimeMillis,
      int status,
      List<Field> fields,
      byte[] body,
      boolean isSharedWithCookies) {
    this(
        variantKey,
        varyNames,
        dependencies,
        lifetimeMillis,
        status,
        fields,
        body,
        isSharedWithCookies,
        false);
  }

  /**
   * Returns whether the page may be served until it expires while its path's shard has no lease.
   */
  boolean isLeaseExempt() {
    return variantKey.startsWith(PageRequest.TTL_KEY_PREFIX)
        && dependencies.stream().allMatch(dependency -> PurgeKeys.isPathKey(dependency.key()));
  }

  Page withDependencies(List<Dependency> replacement) {
    return new Page(
        variantKey,
        varyNames,
        replacement,
        lifetimeMillis,
        status,
        fields,
        body,
        isSharedWithCookies,
        isOversized);
  }

  boolean admitsRequest(FieldSource request) {
    return isSharedWithCookies || !request.hasCookie();
  }

  static Page decode(WireReader reader) {
    return new Page(
        reader.readString(),
        reader.readList(WireReader::readString),
        reader.readList(Dependency::decode),
        reader.readVarLong(),
        reader.readVarInt(999),
        reader.readList(Field::decode),
        reader.readBytes(),
        reader.readBoolean());
  }

  void encode(WireWriter writer) {
    writer.writeString(variantKey);
    writer.writeList(varyNames, (name, out) -> out.writeString(name));
    writer.writeList(dependencies, Dependency::encode);
    writer.writeVarLong(lifetimeMillis);
    writer.writeVarLong(status);
    writer.writeList(fields, Field::encode);
    writer.writeBytes(body);
    writer.writeBoolean(isSharedWithCookies);
  }
}
