package dev.candor.core.origin;

import dev.candor.client.JsonText;
import dev.candor.client.Version;
import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.collection.CollectionType;
import dev.candor.core.collection.MemberTree;
import dev.candor.core.collection.Membership;
import dev.candor.core.collection.RowSource;
import dev.candor.core.fill.Value;
import dev.candor.core.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds the JSON array of one version of a collection. */
final class CollectionBody {
  private final CollectionDefinition definition;
  private final Function<String, Value> members;
  private final WireWriter output = new WireWriter();
  private int memberCount;
  private @Nullable String refusal;

  private CollectionBody(CollectionDefinition definition, Function<String, Value> members) {
    this.definition = definition;
    this.members = members;
  }

  /** Returns the value, or a marker. {@code members} reads a key at the tree's tick. */
  static Value buildValue(
      CollectionDefinition definition,
      List<RowSource> sources,
      MemberTree tree,
      Function<String, Value> members,
      Version version) {
    CollectionBody body = new CollectionBody(definition, members);
    body.output.writeByte('[');
    tree.scanWhile(body::appendMember);
    body.output.writeByte(']');
    return body.refusal == null
        ? new Value(
            version, CollectionType.formatType(definition, sources), body.output.toByteArray())
        : Value.createMarker(version, body.refusal);
  }

  /** Returns whether the body takes a further member. A refusal names no member's key. */
  private boolean appendMember(byte[] entry) {
    String key = Membership.getMemberKey(entry);
    Value member = members.apply(key);
    if (member.isWithheld()) {
      refusal = "a member of the collection is withheld; 'candor status' names it";
      return false;
    }
    if (!Membership.hasPosition(entry)) {
      refusal =
          "the order_by and primary key columns of a member exceed "
              + Membership.MAX_SORT_KEY_BYTES
              + " bytes";
      return false;
    }
    if (memberCount++ > 0) {
      output.writeByte(',');
    }
    byte[] body = definition.selectColumns(Objects.requireNonNull(member.body()));
    if (definition.rows() == null) {
      appendEntry(key, member.version(), body);
    } else {
      output.writeRawBytes(body, 0, body.length);
    }
    if (output.size() >= Value.MAX_BODY_BYTES) {
      refusal = "the collection exceeds " + Value.MAX_BODY_BYTES + " bytes as JSON";
    }
    return refusal == null && memberCount < definition.getLimit();
  }

  /** A normalized key needs no escaping. */
  private void appendEntry(String key, Version version, byte[] body) {
    output.writeRawString("{\"key\":\"" + key + "\",\"version\":\"" + version);
    try {
      CharSequence text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(body));
      byte[] quoted = JsonText.escapeString(text.toString());
      output.writeRawString("\",\"value\":\"");
      output.writeRawBytes(quoted, 0, quoted.length);
    } catch (CharacterCodingException _) {
      output.writeRawString("\",\"value_base64\":\"" + Base64.getEncoder().encodeToString(body));
    }
    output.writeRawString("\"}");
  }
}
