package dev.candor.server.origin;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.candor.core.collection.CollectionType;
import dev.candor.core.collection.RowSource;
import dev.candor.core.fill.Value;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.ChangeBatch;
import dev.candor.server.config.StrictText;
import dev.candor.server.http.Problem;
import dev.candor.server.http.ProblemException;
import dev.candor.server.http.Requests;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntConsumer;

/** The JSON Lines body of a batch. */
final class BatchFormat {
  static final int MAX_CONTENT_TYPE_LENGTH = 256;

  private static final JsonFactory JSON = new JsonFactory().setRootValueSeparator("\n");

  private BatchFormat() {}

  /**
   * Returns the changes of {@code body} with normalized keys.
   *
   * @throws ProblemException naming the first invalid line
   */
  static ConditionalBatch parse(byte[] body) {
    return parse(body, _ -> {});
  }

  /**
   * Like {@link #parse(byte[])}.
   *
   * @param lineCountListener receives the number of lines so far, and may throw. The count can skip
   *     values, and begin again at 1
   */
  static ConditionalBatch parse(byte[] body, IntConsumer lineCountListener) {
    ChangeBatch scanned = BatchScanner.scanBody(body, lineCountListener);
    return scanned != null ? new ConditionalBatch(scanned) : parseTokens(body, lineCountListener);
  }

  /** Parses any batch, with several objects for each line. */
  static ConditionalBatch parseTokens(byte[] body, IntConsumer lineCountListener) {
    ConditionalBatch lines = new ConditionalBatch();
    Set<String> conditionalKeys = new HashSet<>();
    try (JsonParser parser = JSON.createParser(new ByteArrayInputStream(body))) {
      checkEncoding(parser, body);
      while (parser.nextToken() != null) {
        lineCountListener.accept(lines.size() + 1);
        int lineNumber = parser.currentTokenLocation().getLineNr();
        try {
          parseLine(parser, lines);
          String key = lines.changes().getKey(lines.size() - 1);
          if (lines.conditionsByIndex().containsKey(lines.size() - 1)
              && !conditionalKeys.add(key)) {
            throw createSyntaxError("an earlier line already has a condition on " + key);
          }
        } catch (ProblemException e) {
          Problem problem = e.getProblem();
          String detail = "line " + lineNumber + ": " + problem.detail();
          throw new Problem(problem.status(), problem.cause(), detail).toException();
        } catch (JsonProcessingException e) {
          throw createSyntaxError("line " + lineNumber + ": " + e.getOriginalMessage());
        }
      }
    } catch (JsonParseException e) {
      throw createSyntaxError(
          "line " + e.getLocation().getLineNr() + ": " + e.getOriginalMessage());
    } catch (IOException e) {
      throw createSyntaxError("the batch is not JSON Lines: " + e.getMessage());
    }
    if (lines.size() == 0) {
      throw createSyntaxError("the batch has no lines");
    }
    return lines;
  }

  static byte[] format(ConditionalBatch lines) {
    // A growing buffer would need up to three times the result.
    byte[] body = new byte[countBytes(lines)];
    writeLines(lines, new ByteBufOutputStream(Unpooled.wrappedBuffer(body).clear()));
    return body;
  }

  /** Returns the length of the result of {@link #format}. */
  static int countBytes(ConditionalBatch lines) {
    DataOutputStream counter = new DataOutputStream(OutputStream.nullOutputStream());
    writeLines(lines, counter);
    return counter.size();
  }

  private static void writeLines(ConditionalBatch lines, OutputStream output) {
    try (JsonGenerator generator = JSON.createGenerator(output)) {
      ChangeBatch changes = lines.changes();
      for (int index = 0; index < changes.size(); index++) {
        byte[] bodyArray = changes.getBodyArray(index);
        KeyCondition condition = lines.getCondition(index);
        generator.writeStartObject();
        generator.writeStringField("key", changes.getKey(index));
        if (bodyArray == null) {
          generator.writeBooleanField("delete", true);
        } else {
          generator.writeFieldName("value_base64");
          generator.writeBinary(
              bodyArray, changes.getBodyOffset(index), changes.getBodyLength(index));
        }
        if (!changes.getContentType(index).isEmpty()) {
          generator.writeStringField("content_type", changes.getContentType(index));
        }
        if (condition.ifMatch() != null) {
          generator.writeStringField("if_match", condition.ifMatch());
        }
        if (condition.ifNoneMatch() != null) {
          generator.writeStringField("if_none_match", condition.ifNoneMatch());
        }
        generator.writeEndObject();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns {@code contentType} if it can be stored and sent back as a header field. */
  static String checkContentType(String contentType) {
    boolean isValid = contentType.length() <= MAX_CONTENT_TYPE_LENGTH;
    for (int index = 0; isValid && index < contentType.length(); index++) {
      char character = contentType.charAt(index);
      isValid = character == '\t' || (character >= ' ' && character <= '~');
    }
    if (!isValid) {
      String detail =
          "a content type is at most " + MAX_CONTENT_TYPE_LENGTH + " printable ASCII characters";
      throw Problem.createBadRequest("malformed_content_type", detail).toException();
    }
    String stripped = contentType.strip();
    if (stripped.startsWith(CollectionType.PUBLIC_TYPE)) {
      // A watch sends such a value as splices, which reproduce only an array in canonical form.
      String detail = "the content type '" + stripped + "' is reserved for collections";
      throw Problem.createBadRequest("malformed_content_type", detail).toException();
    }
    if (RowSource.isRowType(stripped)) {
      String detail = "the content type '" + stripped + "' is reserved for PostgreSQL rows";
      throw Problem.createBadRequest("malformed_content_type", detail).toException();
    }
    return stripped;
  }

  /** The parser accepts overlong UTF-8, and replaces an unpaired surrogate of UTF-16. */
  private static void checkEncoding(JsonParser parser, byte[] body) {
    Object source = parser.getInputSource();
    // The parser reads UTF-8 without a reader, and UTF-32 with a strict one of its own.
    if (source instanceof InputStream || source instanceof InputStreamReader) {
      Charset charset =
          source instanceof InputStreamReader reader
              ? Charset.forName(reader.getEncoding())
              : StandardCharsets.UTF_8;
      StrictText.findMalformedLine(body, charset)
          .ifPresent(
              line -> {
                throw createSyntaxError("line " + line + ": the text is not valid " + charset);
              });
    }
  }

  private static void parseLine(JsonParser parser, ConditionalBatch lines) throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      throw createSyntaxError("expected an object such as {\"key\": \"/a\", \"value\": \"1\"}");
    }
    String key = null;
    String contentType = "";
    byte[] body = null;
    KeyCondition condition = KeyCondition.NONE;
    int keyCount = 0;
    int actionCount = 0;
    for (String name; (name = parser.nextFieldName()) != null; ) {
      JsonToken token = parser.nextToken();
      if (name.equals("delete") && token.isBoolean()) {
        actionCount += token == JsonToken.VALUE_TRUE ? 1 : 0;
        continue;
      }
      switch (token == JsonToken.VALUE_STRING ? name : "") {
        case "key" -> {
          key = Requests.parseKey(parser.getText());
          keyCount++;
        }
        case "content_type" -> contentType = checkContentType(parser.getText());
        case "if_match" ->
            condition =
                new KeyCondition(
                    KeyCondition.parseTags(name, parser.getText()), condition.ifNoneMatch());
        case "if_none_match" ->
            condition =
                new KeyCondition(
                    condition.ifMatch(), KeyCondition.parseTags(name, parser.getText()));
        case "value", "value_base64" -> {
          body =
              name.equals("value") ? encodeText(parser.getText()) : decodeBase64(parser.getText());
          actionCount++;
        }
        default ->
            throw createSyntaxError(
                "invalid member \"%s\": expected the strings key, value, value_base64, content_type, if_match and if_none_match, or the boolean delete"
                    .formatted(name));
      }
    }
    if (key == null || keyCount != 1 || actionCount != 1) {
      throw createSyntaxError("expected one key, and one of value, value_base64 and delete: true");
    }
    if (body != null && body.length > Value.MAX_BODY_BYTES) {
      String detail =
          "the value has " + body.length + " bytes; the limit is " + Value.MAX_BODY_BYTES;
      throw new Problem(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, "body_too_large", detail)
          .toException();
    }
    lines.append(new Change(key, contentType, body), condition);
  }

  private static byte[] encodeText(String text) {
    // getBytes would silently replace an unpaired surrogate with a question mark.
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))
          && !Character.isSupplementaryCodePoint(text.codePointAt(index++))) {
        throw createSyntaxError(
            "value has an unpaired surrogate; use value_base64 for binary data");
      }
    }
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private static byte[] decodeBase64(String text) {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw createSyntaxError("value_base64 is not base64: " + e.getMessage());
    }
  }

  private static ProblemException createSyntaxError(String detail) {
    return Problem.createBadRequest("malformed_batch", detail).toException();
  }
}
