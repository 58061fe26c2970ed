package dev.candor.core.causal;

import dev.candor.client.Version;
import dev.candor.core.delta.Lineage;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The latest epochs of one incarnation of a shard, oldest first. The last one is current.
 *
 * @param coldStarts the last one, and every earlier one that a write followed
 */
public record EpochChain(long incarnation, List<Link> links, List<ColdStart> coldStarts) {
  /** This many links fit in one datagram. */
  public static final int MAX_LINK_COUNT = 32;

  /**
   * The jump at an accepted loss: about three years. The lost ticks may be above all that the
   * witnesses saw, and above a corrected clock.
   */
  public static final long LOSS_JUMP_TICKS = 100_000_000_000L;

  /**
   * One start or leader term.
   *
   * @param startTick at least every tick of earlier epochs, and below every write of this one
   * @param startWriteCount the writes that the store held when the epoch began
   * @param inheritedTick no version of this history has a tick between this one and {@code
   *     startTick}
   */
  public record Link(long epoch, long startTick, long startWriteCount, long inheritedTick) {
    public Link(long epoch, long startTick, long startWriteCount) {
      this(epoch, startTick, startWriteCount, startTick);
    }

    /** Reads all fields but {@code inheritedTick}, which follows the last link. */
    public static Link decodeStart(WireReader reader) {
      return new Link(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
    }
  }

  public EpochChain {
    if (links.isEmpty()) {
      throw new IllegalArgumentException("an epoch chain needs at least one link");
    }
    links = List.copyOf(links);
    coldStarts = List.copyOf(coldStarts);
  }

  public EpochChain(long incarnation, List<Link> links) {
    this(incarnation, links, List.of());
  }

  /** Returns the index of the first write in each tick of the current epoch. */
  public long getFirstWriteIndex() {
    return coldStarts.getLast().tag() * Version.MAX_WRITES_PER_TICK;
  }

  /** Returns {@code tick} plus the jumps of accepted losses by which {@code otherTick} is ahead. */
  public static long addLossJumps(long tick, long otherTick) {
    return tick
        + Math.max(0, Math.round((double) (otherTick - tick) / LOSS_JUMP_TICKS)) * LOSS_JUMP_TICKS;
  }

  public long getCurrentEpoch() {
    return links.getLast().epoch;
  }

  /** Returns whether {@code lineage} belongs to the last epoch. */
  public boolean isCurrent(Lineage lineage) {
    return lineage.incarnation() == incarnation && lineage.epoch() == getCurrentEpoch();
  }

  /**
   * Returns whether a store with this chain holds every write up to {@code position}, or an
   * operator has accepted their loss.
   */
  public boolean covers(Position position) {
    Lineage lineage = position.lineage();
    if (!position.isKnown() || isCurrent(lineage)) {
      return true;
    }
    if (lineage.incarnation() < incarnation) {
      // A restore can continue an earlier incarnation after its loss was accepted.
      return coldStarts.stream()
          .limit(1)
          .map(ColdStart::inheritedTick)
          .allMatch(acceptedTick -> addLossJumps(position.tick(), acceptedTick) <= acceptedTick);
    }
    for (int index = links.size() - 2; index >= 0; index--) {
      if (links.get(index).epoch == lineage.epoch()) {
        Link successor = links.get(index + 1);
        return lineage.incarnation() == incarnation
            && lineage.writeCount() <= successor.startWriteCount
            && position.tick() <= successor.startTick;
      }
    }
    // An epoch that this chain lacks is no loss if it had no writes. Bases can collide, but an
    // epoch cannot have begun on writes that followed its ticks.
    return lineage.incarnation() == incarnation
        && links.stream()
            .anyMatch(
                link ->
                    lineage.hasBaseOf(link.epoch)
                        && lineage.writeCount() == link.startWriteCount
                        && link.inheritedTick <= position.tick()
                        && position.tick() <= link.startTick);
  }

  /**
   * Returns whether {@code position} may belong to an epoch that this chain has dropped, or belongs
   * to one that began on an empty store or an older state of this one and has no write. It then
   * proves no loss, but what was read at it may be of another history.
   */
  public boolean hasDropped(Position position) {
    Link oldest = links.getFirst();
    boolean isBeforeOldest =
        links.size() >= MAX_LINK_COUNT
            && position.lineage().writeCount() <= oldest.startWriteCount
            && position.tick() <= oldest.startTick;
    boolean isOfThisStore =
        position.lineage().incarnation() == incarnation
            && (isBeforeOldest || isOnOlderState(position));
    return (isOfThisStore || isOnEmptyStore(position)) && !covers(position);
  }

  private boolean isOnEmptyStore(Position position) {
    Link last = links.getLast();
    return position.lineage().writeCount() == 0
        && last.startWriteCount > 0
        && position.lineage().incarnation() <= incarnation
        && position.tick() <= last.startTick;
  }

  private boolean isOnOlderState(Position position) {
    long writeCount = position.lineage().writeCount();
    for (int index = 0;
        index < links.size() - 1 && position.tick() <= links.getLast().startTick;
        index++) {
      Link link = links.get(index);
      if (link.startWriteCount <= writeCount
          && writeCount <= links.get(index + 1).startWriteCount
          && (writeCount == link.startWriteCount || link.startTick <= position.tick())
          && position
              .lineage()
              .hasBaseOf(
                  new Lineage(incarnation, link.epoch, link.startWriteCount)
                      .computeSuccessorBase(writeCount))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code position} proves that a store with this chain has lost writes. */
  public boolean contradicts(Position position) {
    return !covers(position) && !hasDropped(position);
  }

  /**
   * Returns whether {@code version} cannot belong to this history: an epoch began after it, on a
   * store whose last write was before it, or its tick has another tag.
   *
   * @param sealedTick a tick of this chain; a later one may follow a cold start that it lacks
   */
  public boolean excludes(Version version, long sealedTick) {
    if (version.index() == Version.WHOLE_TICK_INDEX) {
      return false;
    }
    for (int index = links.size() - 1;
        index >= 0 && version.tick() < links.get(index).startTick;
        index--) {
      if (version.tick() > links.get(index).inheritedTick) {
        return true;
      }
    }
    for (int index = coldStarts.size() - 1; index >= 0; index--) {
      ColdStart start = coldStarts.get(index);
      if (version.tick() > start.inheritedTick()) {
        return version.tick() <= start.startTick()
            || (version.tick() <= sealedTick && start.hasOtherTag(version));
      }
    }
    return false;
  }

  public static EpochChain decode(WireReader reader) {
    long incarnation = reader.readVarLong();
    List<Link> links = new ArrayList<>();
    for (Link link : reader.readList(Link::decodeStart)) {
      long inheritedTick = link.startTick - reader.readVarLong(link.startTick);
      links.add(new Link(link.epoch, link.startTick, link.startWriteCount, inheritedTick));
    }
    return new EpochChain(incarnation, links, reader.readList(ColdStart::decode));
  }

  public void encode(WireWriter writer) {
    writer.writeVarLong(incarnation);
    writer.writeList(
        links,
        (link, out) -> {
          out.writeVarLong(link.epoch);
          out.writeVarLong(link.startTick);
          out.writeVarLong(link.startWriteCount);
        });
    links.forEach(link -> writer.writeVarLong(link.startTick - link.inheritedTick));
    writer.writeList(coldStarts, ColdStart::encode);
  }
}
