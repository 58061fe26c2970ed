package dev.candor.server.replication;

import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * A fragment that this leader submits to Ratis, which passes the same object to the state machine.
 */
final class Proposal implements Message {
  final CommitFragment fragment;

  /** True once a majority has the fragment; false if Ratis has refused it. */
  final CompletableFuture<Boolean> committed = new CompletableFuture<>();

  /**
   * Completes after {@link #committed}, on the thread that applied the fragment, before the store
   * takes the next one.
   */
  final CompletableFuture<Boolean> applied = new CompletableFuture<>();

  /** Set when Ratis accepts the request. */
  volatile @Nullable TransactionContext transaction;

  private final ByteString content;

  Proposal(CommitFragment fragment) {
    this.fragment = fragment;
    content = fragment.encode();
  }

  /** Returns null until the log has the fragment, and if it has it in another term. */
  @Nullable TermIndex getPosition() {
    TransactionContext context = transaction;
    LogEntryProto entry = context == null ? null : context.getLogEntry();
    return entry == null || entry.getTerm() != fragment.term() ? null : TermIndex.valueOf(entry);
  }

  @Override
  public ByteString getContent() {
    return content;
  }
}
