package dev.candor.server.edge.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class JsonEscaperTest {
  /** A borrow from one byte of a word must not change the result for its neighbor. */
  @Test
  void everyPairOfCharactersAtEveryOffsetIsEscapedAsByJackson() {
    for (int first = 0; first < 0x100; first++) {
      for (int second = 0; second < 0x100; second++) {
        String prefix = "a".repeat((first + second) % 17);
        String text = prefix + Character.toString(first) + Character.toString(second) + "€😀b";
        assertThat(escapeText(text, 0))
            .isEqualTo(JsonStringEncoder.getInstance().quoteAsUTF8(text));
      }
    }
  }

  @Test
  void rangeMaySplitCharacter() {
    String text = "{\"name\":\"😀€\",\n\"path\":\"c:\\é\"}";
    for (int splitOffset = 0; splitOffset <= text.getBytes(UTF_8).length; splitOffset++) {
      assertThat(escapeText(text, splitOffset))
          .isEqualTo(JsonStringEncoder.getInstance().quoteAsUTF8(text));
    }
  }

  @Test
  void longestInputOfLongestEscapesFits() {
    assertThat(new String(escapeText("\0".repeat(JsonEscaper.MAX_INPUT_BYTES), 0), UTF_8))
        .isEqualTo("\\u0000".repeat(JsonEscaper.MAX_INPUT_BYTES));
  }

  @Test
  void invalidByteAtAnyOffsetIsNoUtf8() {
    byte[] body = new byte[19];
    for (int offset = 0; offset < body.length; offset++) {
      Arrays.fill(body, (byte) 'a');
      assertThat(JsonEscaper.isUtf8(body)).isTrue();
      body[offset] = (byte) 0x80;
      assertThat(JsonEscaper.isUtf8(body)).isFalse();
    }
    assertThat(JsonEscaper.isUtf8("price in €".getBytes(UTF_8))).isTrue();
  }

  private static byte[] escapeText(String text, int splitOffset) {
    byte[] bytes = text.getBytes(UTF_8);
    ByteBuf target = Unpooled.buffer();
    JsonEscaper.writeEscaped(target, bytes, 0, splitOffset);
    JsonEscaper.writeEscaped(target, bytes, splitOffset, bytes.length);
    return ByteBufUtil.getBytes(target);
  }
}
