package dev.candor.server.origin;

import dev.candor.core.fill.Value;
import dev.candor.core.origin.ChangeBatch;
import dev.candor.server.config.StrictText;
import dev.candor.server.http.ProblemException;
import dev.candor.server.http.Requests;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Parses a valid UTF-8 batch without conditions into ranges of its body. It declines every other
 * batch, so {@link BatchFormat} alone defines the format and its errors. For a batch that it
 * accepts, both have the same result.
 */
final class BatchScanner {
  private static final int LINES_PER_REPORT = 256;

  private static final byte[] KEY = encode("\"key\"");
  private static final byte[] VALUE = encode("\"value\"");
  private static final byte[] VALUE_BASE64 = encode("\"value_base64\"");
  private static final byte[] CONTENT_TYPE = encode("\"content_type\"");
  private static final byte[] DELETE = encode("\"delete\"");
  private static final byte[] TRUE = encode("true");

  private final JsonCursor cursor;
  private final ChangeBatch changes = new ChangeBatch(LINES_PER_REPORT);

  /** Consecutive lines with equal content types share one string. */
  private String lastContentType = "";

  private byte[] lastContentTypeBytes = {};

  // The members of the current line.
  private @Nullable String key;
  private String contentType = "";
  private int actionCount;
  private byte @Nullable [] bodyArray;
  private int bodyOffset;
  private int bodyLength;

  private BatchScanner(byte[] body) {
    cursor = new JsonCursor(body);
  }

  /**
   * Returns the changes of {@code body}, or null to decline it.
   *
   * @param lineCountListener receives the number of lines so far, at intervals and at the end
   */
  static @Nullable ChangeBatch scanBody(byte[] body, IntConsumer lineCountListener) {
    BatchScanner scanner = new BatchScanner(body);
    try {
      return scanner.scanLines(lineCountListener)
              && (!scanner.cursor.hasNonAscii()
                  || StrictText.findMalformedLine(body, StandardCharsets.UTF_8).isEmpty())
          ? scanner.changes
          : null;
    } catch (ProblemException _) {
      return null;
    }
  }

  private boolean scanLines(IntConsumer lineCountListener) {
    do {
      if (!scanLine()) {
        return false;
      }
      if (changes.size() % LINES_PER_REPORT == 0) {
        lineCountListener.accept(changes.size());
      }
    } while (cursor.hasToken());
    lineCountListener.accept(changes.size());
    return true;
  }

  private boolean scanLine() {
    key = null;
    contentType = "";
    actionCount = 0;
    bodyArray = null;
    bodyOffset = 0;
    bodyLength = 0;
    if (!cursor.skipToken('{')) {
      return false;
    }
    do {
      if (!scanMember()) {
        return false;
      }
    } while (cursor.skipToken(','));
    if (key == null
        || actionCount != 1
        || bodyLength > Value.MAX_BODY_BYTES
        || !cursor.skipToken('}')) {
      return false;
    }
    changes.append(key, contentType, bodyArray, bodyOffset, bodyLength);
    return true;
  }

  private boolean scanMember() {
    if (key == null && cursor.skipToken(KEY)) {
      key = readMemberString() ? Requests.parseKey(cursor.getText()) : null;
      return key != null;
    }
    if (cursor.skipToken(VALUE)) {
      return readMemberString()
          && setBody(cursor.getStringArray(), cursor.getStringOffset(), cursor.getStringLength());
    }
    if (cursor.skipToken(VALUE_BASE64)) {
      return readMemberString() && decodeBase64();
    }
    if (cursor.skipToken(CONTENT_TYPE)) {
      if (!readMemberString()) {
        return false;
      }
      if (!cursor.isStringEqualTo(lastContentTypeBytes)) {
        lastContentType = BatchFormat.checkContentType(cursor.getText());
        lastContentTypeBytes = encode(lastContentType);
      }
      contentType = lastContentType;
      return true;
    }
    return cursor.skipToken(DELETE)
        && cursor.skipToken(':')
        && cursor.skipToken(TRUE)
        && setBody(null, 0, 0);
  }

  private boolean readMemberString() {
    return cursor.skipToken(':') && cursor.readString();
  }

  private boolean decodeBase64() {
    ByteBuffer encoded =
        ByteBuffer.wrap(
            cursor.getStringArray(), cursor.getStringOffset(), cursor.getStringLength());
    try {
      ByteBuffer decoded = Base64.getDecoder().decode(encoded);
      return setBody(decoded.array(), decoded.arrayOffset(), decoded.remaining());
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /** Returns whether this is the line's first value or delete. */
  private boolean setBody(byte @Nullable [] array, int offset, int length) {
    bodyArray = array;
    bodyOffset = offset;
    bodyLength = length;
    return ++actionCount == 1;
  }

  private static byte[] encode(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }
}
