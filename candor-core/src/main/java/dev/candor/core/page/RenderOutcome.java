package dev.candor.core.page;

import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The end of one request to an application server. */
public sealed interface RenderOutcome {
  void encode(WireWriter writer);

  /** A response that a shared cache may store, with its current age. */
  record Storable(Page page, long ageMillis) implements RenderOutcome {
    private static final int TYPE = 0;

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      page.encode(writer);
      writer.writeVarLong(ageMillis);
    }
  }

  /**
   * A response for its own request alone. The renderer holds it until its {@code inputs} are
   * validated; no part of it crosses the mesh.
   *
   * @param isTransient whether the cause is an error, which says nothing about the next response
   */
  record Unshared(List<Dependency> inputs, boolean isTransient) implements RenderOutcome {
    public static final Unshared WITHOUT_INPUTS = new Unshared(List.of());
    private static final int TYPE = 1;

    public Unshared(List<Dependency> inputs) {
      this(inputs, false);
    }

    public static Unshared forStatus(int status, List<Dependency> inputs) {
      return new Unshared(inputs, status >= 500 || status == 408 || status == 416 || status == 429);
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      writer.writeBoolean(isTransient);
    }
  }

  /** No response. The reads that were waiting for it fail as well. */
  record Failed(PageFailure failure) implements RenderOutcome {
    private static final int TYPE = 2;

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
      writer.writeEnum(failure);
    }
  }

  /**
   * The other edge is silent or cannot answer, or the render was cancelled for lack of a client.
   * The reads that were waiting for it try another.
   */
  record Abandoned() implements RenderOutcome {
    private static final int TYPE = 3;

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
    }
  }

  /** A storable response that is too large to send. Each edge renders it for its own reads. */
  record Oversized() implements RenderOutcome {
    private static final int TYPE = 4;

    @Override
    public void encode(WireWriter writer) {
      writer.writeByte(TYPE);
    }
  }

  /** Returns what another edge may learn of this outcome. */
  default RenderOutcome toRemote() {
    RenderOutcome shared = toShared();
    return shared instanceof Storable(Page page, _) && page.isOversized()
        ? new Oversized()
        : shared;
  }

  /** Returns what requests other than the rendered one may learn of this outcome. */
  default RenderOutcome toShared() {
    return switch (this) {
      case Unshared(_, boolean isTransient) -> new Unshared(List.of(), isTransient);
      case Storable(Page page, long ageMillis) when ageMillis >= page.lifetimeMillis() ->
          Unshared.forStatus(page.status(), List.of());
      default -> this;
    };
  }

  /**
   * Returns the outcome after at most {@code transitNanos} on the way from another edge or thread.
   */
  default RenderOutcome addAge(long transitNanos) {
    return this instanceof Storable(Page page, long ageMillis)
        ? new Storable(page, ageMillis + TimeUnit.NANOSECONDS.toMillis(transitNanos))
        : this;
  }

  static RenderOutcome decode(WireReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case Storable.TYPE -> new Storable(Page.decode(reader), reader.readVarLong());
      case Unshared.TYPE -> new Unshared(List.of(), reader.readBoolean());
      case Failed.TYPE -> new Failed(reader.readEnum(PageFailure.values()));
      case Abandoned.TYPE -> new Abandoned();
      case Oversized.TYPE -> new Oversized();
      default -> throw new MalformedMessageException("unknown render outcome type " + type);
    };
  }
}
