package dev.candor.core.page;

import org.jspecify.annotations.Nullable;

/** Sends one client's request to the application server, possibly several times in a row. */
@FunctionalInterface
public interface Renderer {
  /** Receives the outcome of a render on the mesh thread, after {@link #render} has returned. */
  @FunctionalInterface
  interface Callback {
    void onRendered(RenderOutcome outcome, long nowNanos);
  }

  /**
   * Calls back exactly once, within a bounded time, even if the client has gone.
   *
   * @param ticks sent as {@code Candor-After}; the response reflects the purges up to them
   * @param expired a page that a 304 may renew. The renewed page must keep its dependencies.
   */
  void render(SealedTicks ticks, @Nullable Page expired, Callback callback);

  /** Returns whether the client has gone, so that its read neither starts nor joins a render. */
  default boolean isClientGone() {
    return false;
  }

  /**
   * Tells whether other reads wait for the present render. Without those and without its client, a
   * render may end as {@link RenderOutcome.Abandoned}.
   */
  default void setHasFollowers(boolean hasFollowers) {}
}
