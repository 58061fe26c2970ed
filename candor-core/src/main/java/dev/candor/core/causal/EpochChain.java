package dev.candor.core.causal;

import dev.candor.client.Version;
import dev.candor.core.delta.Lineage;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** The latest epochs of one incarnation of a shard, oldest first. The last one is current. */
public record EpochChain(long incarnation, List<Link> links) {
  /** A chain of this length fits in one datagram. */
  public static final int MAX_LINK_COUNT = 32;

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
  }

  public EpochChain {
    if (links.isEmpty()) {
      throw new IllegalArgumentException("an epoch chain needs at least one link");
    }
    links = List.copyOf(links);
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
    if (!position.isKnown() || lineage.incarnation() < incarnation || isCurrent(lineage)) {
      return true;
    }
    for (int index = links.size() - 2; index >= 0; index--) {
      if (links.get(index).epoch == lineage.epoch()) {
        Link successor = links.get(index + 1);
        return lineage.incarnation() == incarnation
            && lineage.writeCount() <= successor.startWriteCount
            && position.tick() <= successor.startTick;
      }
    }
    return false;
  }

  /**
   * Returns whether {@code position} may belong to an epoch that this chain has dropped. It then
   * proves no loss, but what was read at it may be of another history.
   */
  public boolean hasDropped(Position position) {
    Link oldest = links.getFirst();
    return links.size() >= MAX_LINK_COUNT
        && position.lineage().incarnation() == incarnation
        && position.lineage().writeCount() <= oldest.startWriteCount
        && position.tick() <= oldest.startTick
        && !covers(position);
  }

  /** Returns whether {@code position} proves that a store with this chain has lost writes. */
  public boolean contradicts(Position position) {
    return !covers(position) && !hasDropped(position);
  }

  /**
   * Returns whether {@code version} cannot belong to this history: an epoch began after it, on a
   * store whose last write was before it.
   */
  public boolean excludes(Version version) {
    for (int index = links.size() - 1;
        index >= 0 && version.tick() < links.get(index).startTick;
        index--) {
      if (version.tick() > links.get(index).inheritedTick) {
        return version.index() != Version.WHOLE_TICK_INDEX;
      }
    }
    return false;
  }

  public static EpochChain decode(WireReader reader) {
    return decodeLinks(reader).addInheritedTicks(reader);
  }

  /** Decodes a store's chain, which in format 2 ends before the inherited ticks. */
  public static EpochChain decodeStored(byte[] encoded) {
    WireReader reader = new WireReader(encoded);
    EpochChain chain = decodeLinks(reader);
    return reader.getRemainingBytes() == 0 ? chain : chain.addInheritedTicks(reader);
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
  }

  private static EpochChain decodeLinks(WireReader reader) {
    return new EpochChain(
        reader.readVarLong(),
        reader.readList(in -> new Link(in.readVarLong(), in.readVarLong(), in.readVarLong())));
  }

  private EpochChain addInheritedTicks(WireReader reader) {
    List<Link> completed = new ArrayList<>();
    for (Link link : links) {
      long inheritedTick = link.startTick - reader.readVarLong(link.startTick);
      completed.add(new Link(link.epoch, link.startTick, link.startWriteCount, inheritedTick));
    }
    return new EpochChain(incarnation, completed);
  }
}
