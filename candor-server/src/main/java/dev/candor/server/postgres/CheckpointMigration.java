package dev.candor.server.postgres;

import static dev.candor.server.postgres.Checkpoint.readMap;

import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreKeys;
import dev.candor.core.origin.StoreView;
import dev.candor.core.wire.WireReader;
import dev.candor.server.postgres.Checkpoint.Source;
import dev.candor.server.postgres.catalog.TableSignature;
import dev.candor.server.postgres.failover.Members;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Converts the {@link Checkpoint} of store formats 2 to 6 (journal/store-migration.md). Up to
 * format 5, all of it is in the position's record.
 */
public final class CheckpointMigration {
  private static final int FORMAT_2_SIGNATURE_BYTES = 9 * Long.BYTES;

  private CheckpointMigration() {}

  public static boolean isDue(StoreView view) {
    byte[] state = view.get(StoreKeys.forSourceState());
    return view.get(StoreKeys.forSourcePosition()) != null
        && (state == null || state[0] < Checkpoint.FORMAT_VERSION);
  }

  /** Adds the whole migration to {@code mutations}, if it is due. */
  public static void addStep(StoreView view, Mutations mutations) {
    if (isDue(view)) {
      Checkpoint checkpoint = Objects.requireNonNull(loadCheckpoint(view));
      mutations.put(StoreKeys.forSourceState(), checkpoint.encode());
      mutations.put(StoreKeys.forSourcePosition(), checkpoint.encodePosition());
    }
  }

  /** Like {@link Checkpoint#load}, also for a store that no leader has migrated yet. */
  static @Nullable Checkpoint loadCheckpoint(StoreView view) {
    if (!isDue(view)) {
      return Checkpoint.load(view);
    }
    byte[] position = Objects.requireNonNull(view.get(StoreKeys.forSourcePosition()));
    byte[] state = view.get(StoreKeys.forSourceState());
    if (state == null) {
      return decodeAnyVersion(position);
    }
    return decodeAnyVersion(state).withPosition(position);
  }

  private static Checkpoint decodeAnyVersion(byte[] encoded) {
    WireReader reader = new WireReader(encoded);
    int version = reader.readByte();
    if (version >= Checkpoint.FORMAT_VERSION) {
      return Checkpoint.decode(encoded);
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
        Checkpoint.readTransaction(reader));
  }

  private static Members readMembers(WireReader reader, int version) {
    if (version == 5) {
      return new Members(
          reader.readString(),
          reader.readList(WireReader::readString),
          readMap(
              reader, input -> new Members.ProvisionalCount(input.readString(), input.readInt())),
          List.of(),
          reader.readList(WireReader::readString),
          readMap(
              reader, input -> new Members.ListedStandby(input.readString(), input.readString())));
    }
    List<String> standbyNames =
        reader.readList(
            version == 3 ? WireReader::readString : CheckpointMigration::readFormat4Name);
    List<String> primaryHosts = reader.readList(WireReader::readString);
    Map<String, Members.ListedStandby> standbysByHost = new HashMap<>();
    if (version == 3) {
      readMap(reader, WireReader::readString); // Each host's name, whatever its upstream was.
    } else {
      readMap(reader, CheckpointMigration::readFormat4Standby)
          .forEach(
              (host, proven) -> proven.ifPresent(standby -> standbysByHost.put(host, standby)));
    }
    return new Members("", standbyNames, Map.of(), List.of(), primaryHosts, standbysByHost);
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
