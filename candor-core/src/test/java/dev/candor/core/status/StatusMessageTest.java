package dev.candor.core.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.WireCopies;
import dev.candor.core.wire.Message;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class StatusMessageTest {
  @Property(seed = "1", tries = 200)
  void messagesSurviveTheWire(
      @ForAll @LongRange(min = 0, max = 1L << 61) long requestId, @ForAll byte[] json) {
    for (Message message :
        List.of(
            new StatusMessage.Request(requestId, true),
            new StatusMessage.Departure(),
            new StatusMessage.Response(requestId, json))) {
      assertThat(WireCopies.copyMessage(message)).usingRecursiveComparison().isEqualTo(message);
    }
  }
}
