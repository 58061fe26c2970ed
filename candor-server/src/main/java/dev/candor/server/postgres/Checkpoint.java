package dev.candor.server.postgres;

import dev.candor.core.origin.StoreKeys;
import dev.candor.core.origin.StoreView;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the store holds, saved atomically with each transaction of the source.
 *
 * @param keyPatterns the templates of all keys that the source may have stored
 * @param tables by key pattern, the tables whose stored rows are those after {@code transaction}
 * @param standbyNames see {@link StandbyMonitor#getExpectedNames}
 * @param transaction the last stored transaction; null if the store matches no point in the WAL
 */
record Checkpoint(
    Source source,
    List<String> keyPatterns,
    Map<String, TableSignature> tables,
    List<String> standbyNames,
    WalMessage.@Nullable Begin transaction) {
  private static final int FORMAT_VERSION = 2;

  /** What identifies a stream. After any change, the WAL does not continue the store. */
  record Source(String systemId, long timeline, long publicationOid) {
    @Override
    public String toString() {
      return "system " + systemId + " timeline " + timeline + " publication " + publicationOid;
    }
  }

  static @Nullable Checkpoint load(StoreView view) {
    byte[] encoded = view.get(StoreKeys.forSourcePosition());
    if (encoded == null) {
      return null;
    }
    WireReader reader = new WireReader(encoded);
    int version = reader.readByte();
    if (version > FORMAT_VERSION) {
      throw new SourceException(
          "the store's WAL position has format "
              + version
              + "; this release reads up to "
              + FORMAT_VERSION);
    }
    String systemId = reader.readString();
    if (version == 1) {
      reader.readLong(); // One hash of all tables, which a snapshot replaces with signatures.
      return new Checkpoint(
          new Source(systemId, 0, 0),
          reader.readList(WireReader::readString),
          Map.of(),
          List.of(),
          null);
    }
    return new Checkpoint(
        new Source(systemId, reader.readVarLong(), reader.readVarLong()),
        reader.readList(WireReader::readString),
        reader
            .readList(input -> Map.entry(input.readString(), TableSignature.decode(input)))
            .stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
        reader.readList(WireReader::readString),
        reader.readBoolean()
            ? new WalMessage.Begin(reader.readLong(), reader.readLong(), reader.readInt())
            : null);
  }

  Checkpoint withState(
      Map<String, TableSignature> newTables, WalMessage.@Nullable Begin newTransaction) {
    return new Checkpoint(source, keyPatterns, newTables, standbyNames, newTransaction);
  }

  Checkpoint withoutTables(Set<String> patterns) {
    Map<String, TableSignature> remaining = new HashMap<>(tables);
    remaining.keySet().removeAll(patterns);
    return withState(remaining, transaction);
  }

  Checkpoint withStandbyNames(List<String> newNames) {
    return new Checkpoint(source, keyPatterns, tables, newNames, transaction);
  }

  byte[] encode() {
    WireWriter writer = new WireWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeString(source.systemId);
    writer.writeVarLong(source.timeline);
    writer.writeVarLong(source.publicationOid);
    writer.writeList(keyPatterns, (pattern, output) -> output.writeString(pattern));
    writer.writeList(
        List.copyOf(tables.entrySet()),
        (entry, output) -> {
          output.writeString(entry.getKey());
          entry.getValue().encode(output);
        });
    writer.writeList(standbyNames, (name, output) -> output.writeString(name));
    writer.writeBoolean(transaction != null);
    if (transaction != null) {
      writer.writeLong(transaction.commitLsn());
      writer.writeLong(transaction.commitMicros());
      writer.writeInt(transaction.xid());
    }
    return writer.toByteArray();
  }
}
