package dev.candor.server.origin;

import dev.candor.client.TickRange;
import dev.candor.client.Version;
import dev.candor.server.http.Problem;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;

/** The result of one shard's part of a request: exactly one of a version and a problem. */
sealed interface ShardOutcome {
  /** Returns whether the shard has recorded the idempotency key with another fingerprint. */
  default boolean isKeyReused() {
    return this instanceof Failed failed
        && failed.problem().status().equals(HttpResponseStatus.UNPROCESSABLE_ENTITY);
  }

  /** The part is durable. */
  record Written(Version version) implements ShardOutcome {}

  /**
   * The part was not written or, with status 504, may have been.
   *
   * @param tick the shard's current tick, or 0 if it is unknown
   */
  record Failed(Problem problem, long tick) implements ShardOutcome {
    Failed(Problem problem) {
      this(problem, 0);
    }

    /** Lets the sender of an expired write correct its {@code Candor-Ticks}. */
    FullHttpResponse addTick(FullHttpResponse response) {
      if (problem.cause().equals("write_expired")) {
        response.headers().set(TickRange.CURRENT_TICK_HEADER, tick);
      }
      return response;
    }
  }
}
