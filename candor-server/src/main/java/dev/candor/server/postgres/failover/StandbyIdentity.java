package dev.candor.server.postgres.failover;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/**
 * All that a server knows of a standby across its connections.
 *
 * @param name its {@code application_name}
 * @param address its client address; empty if the role may not see it, or in an earlier checkpoint
 * @param slotName its permanent replication slot, or empty
 */
public record StandbyIdentity(String name, String address, String slotName) {
  public static StandbyIdentity fromName(String name) {
    return new StandbyIdentity(name, "", "");
  }

  public static StandbyIdentity decode(WireReader reader) {
    return new StandbyIdentity(reader.readString(), reader.readString(), reader.readString());
  }

  public void encode(WireWriter writer) {
    writer.writeString(name);
    writer.writeString(address);
    writer.writeString(slotName);
  }

  /** Returns whether a connection as {@code later} is a reconnect: by slot, or else by address. */
  boolean isContinuedBy(StandbyIdentity later) {
    return name.equals(later.name)
        && ((slotName.isEmpty() || later.slotName.isEmpty())
            ? (address.isEmpty() || address.equals(later.address))
            : slotName.equals(later.slotName));
  }

  boolean hasNameAndSlotOf(StandbyIdentity other) {
    return name.equals(other.name) && slotName.equals(other.slotName);
  }

  @Override
  public String toString() {
    return "'"
        + name
        + "'"
        + (address.isEmpty() ? "" : " at " + address)
        + (slotName.isEmpty() ? "" : " with the slot " + slotName);
  }
}
