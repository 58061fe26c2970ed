package dev.candor.server.http;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import org.jspecify.annotations.Nullable;

/** Decides whether a connection belongs on its own event loop or on the {@link SharedLoop}. */
final class LoopAffinity {
  /** A request costs 1, so a connection moves if more than a quarter of its requests miss. */
  private static final int MISS_CREDIT = 4;

  private static final int MAX_CREDIT = 8 * MISS_CREDIT;

  private final EventLoop homeLoop;
  private final @Nullable SharedLoop shared;
  private int credit;
  private boolean isPinned;
  private boolean isGuest;

  LoopAffinity(EventLoop homeLoop, @Nullable SharedLoop shared) {
    this.shared = shared;
    this.homeLoop = homeLoop;
  }

  void recordMiss() {
    credit = Math.min(MAX_CREDIT, credit + MISS_CREDIT);
  }

  void recordRequest() {
    credit = Math.max(0, credit - 1);
    if (isGuest && shared != null) {
      shared.recordRequest();
    }
  }

  /** A page or a watch has callbacks that can outlive its exchange, so it ends all moves. */
  void inspectRequest(HttpRequest request) {
    isPinned =
        isPinned
            || shared == null
            || !request.method().equals(HttpMethod.GET)
            || !shared.isBriefRead(request.uri());
  }

  /** Returns whether the connection must start no request until it is back on its own loop. */
  boolean mustLeave() {
    return isGuest && (isPinned || credit == 0 || (shared != null && shared.isBusy()));
  }

  /** Returns the loop to which the idle connection must move now, or null. */
  @Nullable EventLoop selectLoop() {
    if (mustLeave()) {
      isGuest = false;
      return homeLoop;
    }
    if (!isGuest && !isPinned && credit > MAX_CREDIT / 4 && shared != null && shared.tryAdmit()) {
      isGuest = true;
      return shared.loop;
    }
    return null;
  }
}
