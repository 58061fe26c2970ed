package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.store.ShardStore;
import java.nio.ByteBuffer;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

class ReplicationCodecTest {
  @Property(seed = "1", tries = 200)
  void fragmentIsDecodedOnlyInItsOwnTerm(
      @ForAll long term,
      @ForAll boolean isFirst,
      @ForAll boolean isLast,
      @ForAll int count,
      @ForAll byte[] data) {
    CommitFragment fragment =
        new CommitFragment(term, isFirst, isLast, count % 2 == 0, count, ByteBuffer.wrap(data));
    LogEntryProto.Builder entry =
        LogEntryProto.newBuilder()
            .setStateMachineLogEntry(
                StateMachineLogEntryProto.newBuilder().setLogData(fragment.encode()));

    assertThat(CommitFragment.decode(entry.setTerm(term).build())).isEqualTo(fragment);
    assertThat(CommitFragment.decode(entry.setTerm(term + 1).build())).isNull();
  }

  @Example
  void largeFragmentIsCompressed() {
    var fragment = new CommitFragment(3, true, false, true, 7, ByteBuffer.wrap(new byte[1 << 20]));
    ByteString encoded = fragment.encode();
    LogEntryProto entry =
        LogEntryProto.newBuilder()
            .setTerm(3)
            .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder().setLogData(encoded))
            .build();

    assertThat(encoded.size()).isLessThan(1 << 10);
    assertThat(CommitFragment.decode(entry)).isEqualTo(fragment);
  }

  @Property(seed = "1", tries = 200)
  void probeAndReportSurviveEncoding(
      @ForAll RecoveryGate.State state,
      @ForAll @LongRange(max = 1L << 60) long term,
      @ForAll @LongRange(max = 1L << 60) long index,
      @ForAll LeaderView leaderView,
      @ForAll long memoryId) {
    var report =
        new ReplicaReport(
            state,
            new LogBounds(term + 1, TermIndex.valueOf(term, index)),
            new ReplicaReport.Evidence(term, TermIndex.valueOf(index, term), term + 2),
            memoryId,
            index % 2 == 0,
            (int) (term % 40) + LeaderFitness.IN_CONFLICT,
            leaderView,
            index);
    var probe =
        new ReplicaProbe(
            (int) (index % 5),
            memoryId,
            term % 2 == 0,
            leaderView,
            List.of(ShardStore.ServiceState.values()).get((int) (term % 3)));

    assertThat(ReplicaProbe.decode(probe.encode())).isEqualTo(probe);
    assertThat(ReplicaReport.decode(report.encode())).isEqualTo(report);
  }
}
