package dev.candor.checker;

import java.util.List;
import java.util.Objects;

/**
 * One entry of the fault schedule. The fault is certainly in effect from {@code startNanos} to
 * {@code endNanos}, and possibly from {@code requestedNanos} to {@code recoveredNanos}.
 *
 * @param targets names of nodes or regions
 * @param peers for {@link Kind#CUT}, the receiving nodes or regions; otherwise empty
 * @param requestedNanos before the command that injects the fault
 * @param startNanos after that command
 * @param endNanos before the command that ends the fault; the end of the run if there is none
 * @param recoveredNanos after that command, once a restarted process listens
 */
public record Fault(
    Kind kind,
    List<String> targets,
    List<String> peers,
    long requestedNanos,
    long startNanos,
    long endNanos,
    long recoveredNanos)
    implements Event {
  /** What happens to the targets. */
  public enum Kind {
    /** Not running: crashed, powered off, stopped or not yet started. */
    KILL,
    /** Suspended, as by SIGSTOP. */
    PAUSE,
    /** Cut off from all other nodes in both directions. */
    PARTITION,
    /** Everything sent to the peers is lost. */
    CUT,
    /** Neither certainly working nor certainly down: loss, a slow or full disk, a clock step. */
    DEGRADE,
    /** Short of processor time, so they may refuse. It permits no repeated fill. */
    OVERLOAD,
    /** An operator accepted the loss of the target origin's writes, so old bodies may return. */
    ACCEPT_LOSS
  }

  public Fault {
    Objects.requireNonNull(kind, "kind is missing");
    EventValidation.requireOrdered(requestedNanos, startNanos);
    EventValidation.requireOrdered(startNanos, endNanos);
    EventValidation.requireOrdered(endNanos, recoveredNanos);
  }

  /** Creates a fault whose start and end are known exactly, as in a simulation. */
  public static Fault of(
      Kind kind, List<String> targets, List<String> peers, long startNanos, long endNanos) {
    return new Fault(kind, targets, peers, startNanos, startNanos, endNanos, endNanos);
  }

  boolean mayOverlap(long fromNanos, long toNanos) {
    return requestedNanos <= toNanos && recoveredNanos >= fromNanos;
  }

  boolean hasTarget(Node node) {
    return targets.stream().anyMatch(node::matches);
  }

  boolean hasPeer(Node node) {
    return peers.stream().anyMatch(node::matches);
  }
}
