package dev.candor.core.page;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/** An HTTP header field. */
public record Field(String name, String value) {
  /** Returns the approximate heap size of the field and of one copy of its text. */
  int getWeight() {
    return PageSlot.OVERHEAD_BYTES + 2 * (name.length() + value.length());
  }

  static Field decode(WireReader reader) {
    return new Field(reader.readString(), reader.readString());
  }

  void encode(WireWriter writer) {
    writer.writeString(name);
    writer.writeString(value);
  }
}
