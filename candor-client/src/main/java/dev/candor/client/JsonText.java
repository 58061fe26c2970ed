package dev.candor.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the parts of valid JSON without changing their text, for clients and servers. A parser
 * would reject some of what a PostgreSQL {@code json} column accepts, such as deep nesting.
 */
public final class JsonText {
  private static final JsonFactory JSON = new JsonFactory();

  private JsonText() {}

  /** Returns the UTF-8 of {@code text} as it stands between the quotes of a JSON string. */
  public static byte[] escapeString(String text) {
    return JsonStringEncoder.getInstance().quoteAsUTF8(text);
  }

  /** Returns the text of a JSON string, given what stands between its quotes. */
  public static String unescapeString(String escaped) {
    if (escaped.indexOf('\\') < 0) {
      return escaped;
    }
    try (JsonParser parser = JSON.createParser('"' + escaped + '"')) {
      return parser.nextTextValue();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the text of each element of {@code array}, which has no surrounding whitespace. */
  public static List<String> splitArray(byte[] array) {
    List<String> elements = new ArrayList<>();
    for (int start = 1; start < array.length - 1; ) {
      int end = findElementEnd(array, start);
      elements.add(new String(array, start, end - start, StandardCharsets.UTF_8));
      start = end + 1;
    }
    return elements;
  }

  /**
   * Returns the offset of the comma or bracket that ends the element or member at {@code start}.
   */
  public static int findElementEnd(byte[] json, int start) {
    int depth = 0;
    int offset = start;
    while (offset < json.length) {
      byte octet = json[offset];
      if (octet == '{' || octet == '[') {
        depth++;
      } else if (octet == '}' || octet == ']') {
        depth--;
      }
      if (depth < 0 || (depth == 0 && octet == ',')) {
        return offset;
      }
      offset = octet == '"' ? findStringEnd(json, offset) : offset + 1;
    }
    return json.length;
  }

  /** Returns the offset after the string whose opening quote is at {@code start}. */
  public static int findStringEnd(byte[] json, int start) {
    int offset = start + 1;
    while (offset < json.length && json[offset] != '"') {
      offset += json[offset] == '\\' ? 2 : 1;
    }
    return offset + 1;
  }
}
