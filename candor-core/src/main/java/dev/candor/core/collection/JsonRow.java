package dev.candor.core.collection;

import dev.candor.client.JsonText;
import dev.candor.core.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The columns of a row's body, which is a JSON object without whitespace between its members. */
public final class JsonRow {
  /** The offsets of a member's name, its value and its end. */
  private record Member(int start, int valueStart, int end) {}

  private final byte[] body;
  private final Map<String, Member> membersByName = new LinkedHashMap<>();

  /** A body that is no object has no columns. */
  public JsonRow(byte[] body) {
    this.body = body;
    boolean isObject = body.length > 1 && body[0] == '{';
    for (int start = 1; isObject && start < body.length && body[start] == '"'; ) {
      int valueStart = JsonText.findStringEnd(body, start) + 1;
      int end = JsonText.findElementEnd(body, valueStart);
      membersByName.put(
          decodeString(body, start, valueStart - 1), new Member(start, valueStart, end));
      start = end + 1;
    }
  }

  /**
   * Returns whether {@code columns} has each column of the row at {@code offset} of {@code json}.
   */
  public static boolean hasOnlyColumns(byte[] json, int offset, Set<String> columns) {
    // Each member follows the opening brace or a comma.
    int end = offset;
    while (end + 1 < json.length && json[end] != '}' && json[end + 1] == '"') {
      int nameEnd = JsonText.findStringEnd(json, end + 1);
      if (!columns.contains(decodeString(json, end + 1, nameEnd))) {
        return false;
      }
      end = JsonText.findElementEnd(json, nameEnd + 1);
    }
    return true;
  }

  /** Returns the column as PostgreSQL prints it, or null if it is NULL or missing. */
  public @Nullable String findText(String column) {
    Member member = membersByName.get(column);
    if (member == null) {
      return null;
    }
    return switch (body[member.valueStart]) {
      case '"' -> decodeString(body, member.valueStart, member.end);
      case 'n' -> null;
      case 't' -> "t";
      case 'f' -> "f";
      default ->
          new String(
              body, member.valueStart, member.end - member.valueStart, StandardCharsets.UTF_8);
    };
  }

  /** Returns the object of only {@code columns}, in the body's order. */
  byte[] selectColumns(List<String> columns) {
    WireWriter output = new WireWriter();
    output.writeByte('{');
    membersByName.forEach(
        (name, member) -> {
          if (columns.contains(name)) {
            if (output.size() > 1) {
              output.writeByte(',');
            }
            output.writeRawBytes(body, member.start, member.end - member.start);
          }
        });
    output.writeByte('}');
    return output.toByteArray();
  }

  private static String decodeString(byte[] body, int start, int end) {
    return JsonText.unescapeString(
        new String(body, start + 1, end - start - 2, StandardCharsets.UTF_8));
  }
}
