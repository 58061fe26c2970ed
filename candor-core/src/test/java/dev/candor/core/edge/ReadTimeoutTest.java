package dev.candor.core.edge;

import static dev.candor.core.edge.EdgeFixture.BALANCE;
import static dev.candor.core.edge.EdgeFixture.MILLISECOND;
import static dev.candor.core.edge.EdgeFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadTimeoutTest {
  @Test
  void secondReadOfARequestEndsWithinTheRemainingTime() {
    EdgeFixture edge = new EdgeFixture(3);
    List<Object> earlier = edge.startRead(BALANCE);
    List<Object> second =
        edge.startRead(
            new ReadRequest(List.of(PRICE), List.of(new Version(0, 9_000, 0)), 500 * MILLISECOND));

    edge.advanceMillis(500);

    assertThat(second).containsExactly(ReadResult.Cause.UNKNOWN_VERSION);
    assertThat(earlier).isEmpty();
  }
}
