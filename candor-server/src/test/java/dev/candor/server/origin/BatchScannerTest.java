package dev.candor.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.client.TickRange;
import dev.candor.core.cache.MemoryBudget;
import dev.candor.core.fill.Value;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.ChangeBatch;
import dev.candor.server.http.ProblemException;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** The scanner accepts what clients send, and never a batch that the parser reads otherwise. */
class BatchScannerTest {
  private static final List<String> BODIES =
      List.of(
          "{\"key\":\"/a\",\"value\":\"\"}",
          "{\"key\":\"/a\",\"value\":\"0123456789abcdefghij\"}\n{\"key\":\"/b\",\"delete\":true}\n",
          " {\"value\": \"é😀 long enough\", \"key\": \"/é/../%41\"}\r\n\r\n\t",
          "{\"key\":\"\\/a\",\"value\":\"{\\\"price\\\":\\t1}\\\\\\b\\f\\n\\r\\/\"}\n{\"key\":\"/b\",\"value\":\"\\\"\"}",
          "{\"key\":\"/a\",\"value\":\"\\u0000\\u00e9\\u20AC\\ud83d\\ude00\\uffff\"}",
          "{\"key\":\"/a\",\"value_base64\":\"AAEC/w==\",\"content_type\":\" a/b\"}\n{\"key\":\"/b\",\"value_base64\":\"AA\"}",
          "{\"content_type\":\"a/b\",\"key\":\"/a\",\"delete\":true}{\"key\":\"/a\",\"content_type\":\"a/b\",\"value\":\"1\"}");

  @ParameterizedTest
  @FieldSource("BODIES")
  void acceptsValidBatches(String body) {
    assertThat(assertAgreement(encode(body))).isTrue();
  }

  @ParameterizedTest
  @FieldSource("BODIES")
  void agreesWithTheParserAfterAnyTruncationOrChangeOfOneByte(String text) {
    byte[] body = encode(text);
    for (int offset = 0; offset < body.length; offset++) {
      assertAgreement(Arrays.copyOf(body, offset));
      for (int value = 0; value < 256; value++) {
        byte[] changed = body.clone();
        changed[offset] = (byte) value;
        assertAgreement(changed);
      }
    }
  }

  @Test
  void agreesWithTheParserOnSplicedBatches() {
    SplittableRandom random = new SplittableRandom(1);
    int acceptedCount = 0;
    for (int count = 0; count < 50_000; count++) {
      String head = BODIES.get(random.nextInt(BODIES.size()));
      String tail = BODIES.get(random.nextInt(BODIES.size()));
      String body =
          head.substring(0, random.nextInt(head.length()))
              + tail.substring(random.nextInt(tail.length()));
      acceptedCount += assertAgreement(encode(body)) ? 1 : 0;
    }
    assertThat(acceptedCount).isGreaterThan(1_000);
  }

  @Test
  void valuesWithoutEscapesAreNotCopied() {
    byte[] body = encode(BODIES.get(1));

    assertThat(BatchFormat.parse(body).changes().getBodyArray(0)).isSameAs(body);
  }

  @Test
  void valueAboveTheLimitIsDeclined() {
    String line = "{\"key\":\"/a\",\"value\":\"%s\"}";

    assertThat(assertAgreement(encode(line.formatted("a".repeat(Value.MAX_BODY_BYTES))))).isTrue();
    assertThat(assertAgreement(encode(line.formatted("a".repeat(Value.MAX_BODY_BYTES + 1)))))
        .isFalse();
  }

  @Test
  void budgetNamesTheExactLineLimit() {
    byte[] body = encode(BODIES.getFirst().repeat(10_100));
    BatchBudget.Reservation reservation =
        new BatchBudget(new MemoryBudget(1_625_000)).reserveBody(body.length);

    assertThatThrownBy(() -> BatchFormat.parse(body, reservation::setLineCount))
        .isInstanceOfSatisfying(
            ProblemException.class,
            e -> assertThat(e.getProblem().detail()).contains("may have 10000 lines"));
  }

  /** Stores hold fingerprints, so a repeat after an upgrade must compute the same one. */
  @Test
  void fingerprintOfARangeIsThatOfItsBytes() {
    var fields = new WriteFields(EmptyHttpHeaders.INSTANCE, List.of(), TickRange.ALL, "key", 0);
    int expected =
        Hashing.komihash5_0()
            .hashStream()
            .putString("/a")
            .putString("")
            .putString("null")
            .putString("null")
            .putByteArray(encode("123"))
            .putBoolean(true)
            .getAsInt();

    ConditionalBatch lines = BatchFormat.parse(encode("{\"key\":\"/a\",\"value\":\"123\"}"));

    assertThat(fields.createIdempotencyKey(lines).fingerprint()).isEqualTo(expected);
  }

  /** Returns whether the scanner accepts {@code body}. */
  static boolean assertAgreement(byte[] body) {
    ChangeBatch scanned = BatchScanner.scanBody(body, _ -> {});
    if (scanned != null) {
      assertSameLines(new ConditionalBatch(scanned), BatchFormat.parseTokens(body, _ -> {}));
    }
    return scanned != null;
  }

  static void assertSameLines(ConditionalBatch actual, ConditionalBatch expected) {
    assertThat(actual.getKeys()).isEqualTo(expected.getKeys());
    assertThat(actual.conditionsByIndex()).isEqualTo(expected.conditionsByIndex());
    for (int index = 0; index < expected.size(); index++) {
      Change actualChange = actual.changes().get(index);
      Change expectedChange = expected.changes().get(index);
      assertThat(actualChange.contentType()).isEqualTo(expectedChange.contentType());
      assertThat(actualChange.body()).isEqualTo(expectedChange.body());
    }
  }

  private static byte[] encode(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
