package dev.candor.server.postgres;

import dev.candor.core.origin.StoreKeys;
import dev.candor.core.origin.StoreView;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.postgres.catalog.TableSignature;
import dev.candor.server.postgres.failover.Members;
import dev.candor.server.postgres.failover.PhysicalSlots;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.WalMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the store holds, saved atomically with each transaction of the source.
 *
 * @param keyPatterns the templates of all rows that the source may have stored
 * @param markerPatterns the templates of the other tables, of which the shard stores only markers
 *     of {@link MisplacedRows}; null after a {@link CheckpointMigration} that found none
 * @param mappingFingerprint see {@link TableMapping#computeFingerprint}; 0 if unknown, likewise
 * @param tables by key pattern, the tables whose stored rows are those after {@code transaction}
 * @param transaction the last stored transaction; null if the store matches no point in the WAL
 * @param served stored only in {@link #encodePosition}, as a suffix that 0.10.0 ignores and omits
 */
record Checkpoint(
    Source source,
    List<String> keyPatterns,
    @Nullable List<String> markerPatterns,
    long mappingFingerprint,
    Map<String, TableSignature> tables,
    Members members,
    WalMessage.@Nullable Begin transaction,
    ServedPosition served) {
  static final int FORMAT_VERSION = 6;

  /** What identifies a stream. After any change, the WAL does not continue the store. */
  record Source(String systemId, long timeline, long publicationOid) {
    @Override
    public String toString() {
      return "system " + systemId + " timeline " + timeline + " publication " + publicationOid;
    }
  }

  Checkpoint(
      Source source,
      List<String> keyPatterns,
      @Nullable List<String> markerPatterns,
      long mappingFingerprint,
      Map<String, TableSignature> tables,
      Members members,
      WalMessage.@Nullable Begin transaction) {
    this(
        source,
        keyPatterns,
        markerPatterns,
        mappingFingerprint,
        tables,
        members,
        transaction,
        ServedPosition.estimateFrom(transaction));
  }

  /** Returns null if the store has none. Requires that {@link CheckpointMigration} is not due. */
  static @Nullable Checkpoint load(StoreView view) {
    byte[] position = view.get(StoreKeys.forSourcePosition());
    if (position == null) {
      return null;
    }
    return decode(Objects.requireNonNull(view.get(StoreKeys.forSourceState())))
        .withPosition(position);
  }

  /** {@code encoded} is from {@link #encodePosition}. */
  Checkpoint withPosition(byte[] encoded) {
    WireReader reader = new WireReader(encoded);
    WalMessage.Begin newTransaction = readTransaction(reader);
    return withState(tables, newTransaction)
        .withServed(
            reader.getRemainingBytes() > 0
                ? ServedPosition.decode(reader)
                : ServedPosition.estimateFrom(newTransaction));
  }

  Checkpoint withServed(ServedPosition newServed) {
    return new Checkpoint(
        source,
        keyPatterns,
        markerPatterns,
        mappingFingerprint,
        tables,
        members,
        transaction,
        newServed);
  }

  static Checkpoint decode(byte[] encoded) {
    WireReader reader = new WireReader(encoded);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new SourceException(
          "the store's WAL position has format "
              + version
              + "; this release reads up to "
              + FORMAT_VERSION);
    }
    var checkpoint =
        new Checkpoint(
            new Source(reader.readString(), reader.readVarLong(), reader.readVarLong()),
            reader.readList(WireReader::readString),
            reader.readBoolean() ? reader.readList(WireReader::readString) : null,
            reader.readLong(),
            readMap(reader, TableSignature::decode),
            readMembers(reader),
            readTransaction(reader));
    return checkpoint.withMembers(checkpoint.members.withSlots(readSlots(reader)));
  }

  /** Reads two suffixes. 0.10.0 ignores and omits both, and 0.11.0 the second. */
  private static PhysicalSlots.State readSlots(WireReader reader) {
    return reader.getRemainingBytes() == 0
        ? PhysicalSlots.State.NONE
        : new PhysicalSlots.State(
            readMap(reader, WireReader::readBoolean),
            reader.getRemainingBytes() == 0
                ? null
                : Set.copyOf(reader.readList(WireReader::readString)));
  }

  Checkpoint withState(
      Map<String, TableSignature> newTables, WalMessage.@Nullable Begin newTransaction) {
    return new Checkpoint(
        source,
        keyPatterns,
        markerPatterns,
        mappingFingerprint,
        newTables,
        members,
        newTransaction,
        served);
  }

  Checkpoint withoutTables(Set<String> patterns) {
    Map<String, TableSignature> remaining = new HashMap<>(tables);
    remaining.keySet().removeAll(patterns);
    return withState(remaining, transaction);
  }

  Checkpoint withMapping(
      List<String> newPatterns, List<String> newMarkerPatterns, long newFingerprint) {
    return new Checkpoint(
        source,
        newPatterns,
        newMarkerPatterns,
        newFingerprint,
        tables,
        members,
        transaction,
        served);
  }

  Checkpoint withMembers(Members newMembers) {
    return new Checkpoint(
        source,
        keyPatterns,
        markerPatterns,
        mappingFingerprint,
        tables,
        newMembers,
        transaction,
        served);
  }

  byte[] encode() {
    WireWriter writer = new WireWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeString(source.systemId);
    writer.writeVarLong(source.timeline);
    writer.writeVarLong(source.publicationOid);
    writer.writeList(keyPatterns, (pattern, output) -> output.writeString(pattern));
    writer.writeBoolean(markerPatterns != null);
    if (markerPatterns != null) {
      writer.writeList(markerPatterns, (pattern, output) -> output.writeString(pattern));
    }
    writer.writeLong(mappingFingerprint);
    writeMap(writer, tables, TableSignature::encode);
    writer.writeString(members.systemId());
    writer.writeList(members.standbyNames(), (name, output) -> output.writeString(name));
    writeMap(
        writer,
        members.provisionalCountsById(),
        (provisional, output) -> {
          output.writeString(provisional.name());
          output.writeInt(provisional.count());
        });
    writer.writeList(
        members.clients(),
        (client, output) ->
            List.of(client.name(), client.address(), client.slotName(), client.endpoint())
                .forEach(output::writeString));
    writer.writeList(members.primaryHosts(), (host, output) -> output.writeString(host));
    writeMap(
        writer,
        members.standbysByHost(),
        (standby, output) -> {
          output.writeString(standby.name());
          output.writeString(standby.endpoint());
        });
    writeTransaction(writer);
    writeMap(
        writer,
        members.slots().isExplainedBySlot(),
        (isExplained, output) -> output.writeBoolean(isExplained));
    Set<String> slotNames = members.slots().knownNames();
    if (slotNames != null) {
      writer.writeList(List.copyOf(slotNames), (name, output) -> output.writeString(name));
    }
    return writer.toByteArray();
  }

  /**
   * Encodes {@code transaction} and {@code served}. The size of the other fields grows with the
   * tables.
   */
  byte[] encodePosition() {
    WireWriter writer = new WireWriter();
    writeTransaction(writer);
    served.encode(writer);
    return writer.toByteArray();
  }

  /** Compares all fields but the position, in constant time if they are the same objects. */
  boolean hasStateOf(Checkpoint other) {
    return withState(tables, other.transaction).withServed(other.served).equals(other);
  }

  private void writeTransaction(WireWriter writer) {
    writer.writeBoolean(transaction != null);
    if (transaction != null) {
      writer.writeLong(transaction.commitLsn());
      writer.writeLong(transaction.commitMicros());
      writer.writeInt(transaction.xid());
    }
  }

  static WalMessage.@Nullable Begin readTransaction(WireReader reader) {
    return reader.readBoolean()
        ? new WalMessage.Begin(reader.readLong(), reader.readLong(), reader.readInt())
        : null;
  }

  private static Members readMembers(WireReader reader) {
    return new Members(
        reader.readString(),
        reader.readList(WireReader::readString),
        readMap(reader, input -> new Members.ProvisionalCount(input.readString(), input.readInt())),
        reader.readList(Checkpoint::readClient),
        reader.readList(WireReader::readString),
        readMap(
            reader, input -> new Members.ListedStandby(input.readString(), input.readString())));
  }

  private static Members.Client readClient(WireReader reader) {
    return new Members.Client(
        reader.readString(), reader.readString(), reader.readString(), reader.readString());
  }

  static <T> Map<String, T> readMap(WireReader reader, Function<WireReader, T> decoder) {
    return reader.readList(input -> Map.entry(input.readString(), decoder.apply(input))).stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private static <T> void writeMap(
      WireWriter writer, Map<String, T> map, BiConsumer<T, WireWriter> encoder) {
    writer.writeList(
        List.copyOf(map.entrySet()),
        (entry, output) -> {
          output.writeString(entry.getKey());
          encoder.accept(entry.getValue(), output);
        });
  }
}
