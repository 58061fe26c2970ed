package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import dev.candor.core.node.Replica;
import dev.candor.core.wire.MalformedMessageException;

class ReplicaProbeFuzzTest {
  @FuzzTest(maxDuration = "10s")
  void probeIsRejectedOrSurvivesEncoding(byte @NotNull [] input) {
    ReplicaProbe probe;
    try {
      probe = ReplicaProbe.decode(input);
    } catch (MalformedMessageException expected) {
      return;
    }
    assertThat(probe.senderIndex()).isBetween(0, Replica.INDEX_COUNT - 1);
    assertThat(ReplicaProbe.decode(probe.encode())).isEqualTo(probe);
  }
}
