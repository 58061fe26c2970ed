package dev.candor.server.replication;

import java.util.concurrent.CompletableFuture;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * A fragment that this leader submits to Ratis, which passes the same object to the state machine.
 */
final class Proposal implements Message {
  final CommitFragment fragment;

  /** True once a majority has the fragment and this replica has applied it; false if refused. */
  final CompletableFuture<Boolean> applied = new CompletableFuture<>();

  private final ByteString content;

  Proposal(CommitFragment fragment) {
    this.fragment = fragment;
    content = fragment.encode();
  }

  @Override
  public ByteString getContent() {
    return content;
  }
}
