package dev.candor.server.postgres;

import dev.candor.core.origin.StoreKeys;
import dev.candor.core.origin.StoreView;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.postgres.catalog.TableSignature;
import dev.candor.server.postgres.failover.Members;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.wal.WalMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
 *     of {@link MisplacedRows}; null in an earlier format
 * @param mappingFingerprint see {@link TableMapping#computeFingerprint}; 0 in an earlier format
 * @param tables by key pattern, the tables whose stored rows are those after {@code transaction}
 * @param transaction the last stored transaction; null if the store matches no point in the WAL
 */
record Checkpoint(
    Source source,
    List<String> keyPatterns,
    @Nullable List<String> markerPatterns,
    long mappingFingerprint,
    Map<String, TableSignature> tables,
    Members members,
    WalMessage.@Nullable Begin transaction) {
  private static final int FORMAT_VERSION = 6;
  private static final int FORMAT_2_SIGNATURE_BYTES = 9 * Long.BYTES;

  /** What identifies a stream. After any change, the WAL does not continue the store. */
  record Source(String systemId, long timeline, long publicationOid) {
    @Override
    public String toString() {
      return "system " + systemId + " timeline " + timeline + " publication " + publicationOid;
    }
  }

  /** Before store format 6, the position's record had the whole checkpoint. */
  static @Nullable Checkpoint load(StoreView view) {
    byte[] position = view.get(StoreKeys.forSourcePosition());
    byte[] state = view.get(StoreKeys.forSourceState());
    if (position == null) {
      return null;
    } else if (state == null) {
      return decode(position);
    }
    Checkpoint stored = decode(state);
    return stored.withState(stored.tables, readTransaction(new WireReader(position)));
  }

  private static Checkpoint decode(byte[] encoded) {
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
      return createUnpositioned(
          new Source(systemId, 0, 0), reader.readList(WireReader::readString), List.of());
    }
    Source source = new Source(systemId, reader.readVarLong(), reader.readVarLong());
    List<String> keyPatterns = reader.readList(WireReader::readString);
    if (version == 2) {
      // The release that wrote it could store wrong bodies, which a snapshot corrects.
      reader.readList(
          input -> Map.entry(input.readString(), input.readRawBytes(FORMAT_2_SIGNATURE_BYTES)));
      return createUnpositioned(source, keyPatterns, reader.readList(WireReader::readString));
    }
    return new Checkpoint(
        source,
        keyPatterns,
        version > 3 && reader.readBoolean() ? reader.readList(WireReader::readString) : null,
        reader.readLong(),
        readMap(reader, TableSignature::decode),
        readMembers(reader, version),
        readTransaction(reader));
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
        newTransaction);
  }

  Checkpoint withoutTables(Set<String> patterns) {
    Map<String, TableSignature> remaining = new HashMap<>(tables);
    remaining.keySet().removeAll(patterns);
    return withState(remaining, transaction);
  }

  Checkpoint withMapping(
      List<String> newPatterns, List<String> newMarkerPatterns, long newFingerprint) {
    return new Checkpoint(
        source, newPatterns, newMarkerPatterns, newFingerprint, tables, members, transaction);
  }

  Checkpoint withMembers(Members newMembers) {
    return new Checkpoint(
        source, keyPatterns, markerPatterns, mappingFingerprint, tables, newMembers, transaction);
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
    return writer.toByteArray();
  }

  /** Encodes only {@code transaction}. The size of the other fields grows with the tables. */
  byte[] encodePosition() {
    WireWriter writer = new WireWriter();
    writeTransaction(writer);
    return writer.toByteArray();
  }

  /** Compares all fields but {@code transaction}, in constant time if they are the same objects. */
  boolean hasStateOf(Checkpoint other) {
    return withState(tables, other.transaction).equals(other);
  }

  private void writeTransaction(WireWriter writer) {
    writer.writeBoolean(transaction != null);
    if (transaction != null) {
      writer.writeLong(transaction.commitLsn());
      writer.writeLong(transaction.commitMicros());
      writer.writeInt(transaction.xid());
    }
  }

  private static WalMessage.@Nullable Begin readTransaction(WireReader reader) {
    return reader.readBoolean()
        ? new WalMessage.Begin(reader.readLong(), reader.readLong(), reader.readInt())
        : null;
  }

  private static Members readMembers(WireReader reader, int version) {
    if (version > 4) {
      return new Members(
          reader.readString(),
          reader.readList(WireReader::readString),
          readMap(
              reader, input -> new Members.ProvisionalCount(input.readString(), input.readInt())),
          version > 5 ? reader.readList(Checkpoint::readClient) : List.of(),
          reader.readList(WireReader::readString),
          readMap(
              reader, input -> new Members.ListedStandby(input.readString(), input.readString())));
    }
    List<String> standbyNames =
        reader.readList(version == 3 ? WireReader::readString : Checkpoint::readFormat4Name);
    List<String> primaryHosts = reader.readList(WireReader::readString);
    Map<String, Members.ListedStandby> standbysByHost = new HashMap<>();
    if (version == 3) {
      readMap(reader, WireReader::readString); // Each host's name, whatever its upstream was.
    } else {
      readMap(reader, Checkpoint::readFormat4Standby)
          .forEach(
              (host, proven) -> proven.ifPresent(standby -> standbysByHost.put(host, standby)));
    }
    return new Members("", standbyNames, Map.of(), List.of(), primaryHosts, standbysByHost);
  }

  private static Members.Client readClient(WireReader reader) {
    return new Members.Client(
        reader.readString(), reader.readString(), reader.readString(), reader.readString());
  }

  private static String readFormat4Name(WireReader reader) {
    String name = reader.readString();
    reader.readString(); // The address.
    reader.readString(); // The slot.
    return name;
  }

  /** Returns the standby if its upstream was proven to be a listed server. */
  private static Optional<Members.ListedStandby> readFormat4Standby(WireReader reader) {
    String endpoint = reader.readString();
    reader.readString(); // The upstream.
    var standby = new Members.ListedStandby(readFormat4Name(reader), endpoint);
    return reader.readBoolean() ? Optional.of(standby) : Optional.empty();
  }

  private static <T> Map<String, T> readMap(WireReader reader, Function<WireReader, T> decoder) {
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

  private static Checkpoint createUnpositioned(
      Source source, List<String> keyPatterns, List<String> standbyNames) {
    return new Checkpoint(
        source,
        keyPatterns,
        null,
        0,
        Map.of(),
        new Members("", standbyNames, Map.of(), List.of(), List.of(), Map.of()),
        null);
  }
}
