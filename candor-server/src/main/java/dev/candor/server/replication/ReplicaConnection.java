package dev.candor.server.replication;

import dev.candor.core.node.Replica;
import dev.candor.core.node.ReplicaSet;
import dev.candor.core.replication.BranchList;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.WireReader;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A socket between two replicas, which one thread uses at a time. */
final class ReplicaConnection {
  private static final int CLAIM = 0xFD;
  private static final int REPLICA_SET = 0xFE;
  private static final int BRANCH_LIST = 0xFF;

  final Socket socket;
  final DataInputStream input;
  final DataOutputStream output;

  /** The generation of the credentials under which the peer was last verified. */
  long verifiedGeneration;

  BranchList receivedList = BranchList.EMPTY;
  private @Nullable HistoryClaim receivedClaim;
  private @Nullable ReplicaSet receivedSet;
  private BranchList sentList = BranchList.EMPTY;
  private long sentVersion;

  ReplicaConnection(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    // Closing a TLS socket would otherwise wait for a blocked writer.
    socket.setSoLinger(true, 0);
    this.socket = socket;
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 16));
  }

  HistoryClaim getReceivedClaim() {
    return Objects.requireNonNull(receivedClaim);
  }

  Replica getPeerEndpoints() {
    return getReceivedClaim().sender();
  }

  /** Returns the set that the peer had when it sent its last frame. */
  ReplicaSet getReceivedSet() {
    return Objects.requireNonNull(receivedSet);
  }

  void writeClaim(HistoryClaim claim) throws IOException {
    new ReplicaLinks.Frame(CLAIM, claim.encode()).write(output);
    sentVersion = claim.set().version();
  }

  HistoryClaim readClaim() throws IOException {
    HistoryClaim claim = HistoryClaim.decode(ReplicaLinks.Frame.read(input).payload());
    receivedClaim = claim;
    receivedSet = claim.set();
    return claim;
  }

  /** Writes {@code frame}, after the list and the set if those are new to the connection. */
  void writeFrame(ReplicaLinks.Frame frame, BranchList ownList, ReplicaSet ownSet)
      throws IOException {
    if (ownList.size() != sentList.size()) {
      new ReplicaLinks.Frame(BRANCH_LIST, ownList.encode()).write(output);
      sentList = ownList;
    }
    if (ownSet.version() != sentVersion) {
      new ReplicaLinks.Frame(REPLICA_SET, ownSet.toByteArray()).write(output);
      sentVersion = ownSet.version();
    }
    frame.write(output);
  }

  ReplicaLinks.Frame readFrame() throws IOException {
    ReplicaLinks.Frame frame = ReplicaLinks.Frame.read(input);
    try {
      if (frame.type() == BRANCH_LIST) {
        receivedList = BranchList.decode(frame.payload());
        frame = ReplicaLinks.Frame.read(input);
      }
      if (frame.type() == REPLICA_SET) {
        receivedSet = ReplicaSet.decode(new WireReader(frame.payload()));
        frame = ReplicaLinks.Frame.read(input);
      }
    } catch (MalformedMessageException e) {
      throw new IOException(
          "the peer's branch list or replica set is malformed: " + e.getMessage(), e);
    }
    return frame;
  }
}
