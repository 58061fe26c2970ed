package dev.candor.bench.http;

import dev.candor.bench.clock.Scheduler;
import java.util.function.LongFunction;

/** An endpoint whose reply is a function of the time at which a request is sent. */
public record ScriptedEndpoint(Scheduler scheduler, LongFunction<Reply> script)
    implements Endpoint {
  /** A response and its latency. */
  public record Reply(Response response, long latencyNanos) {}

  @Override
  public void submit(Exchange exchange) {
    exchange.setSendStartNanos(scheduler.getNanos());
    exchange.setSentNanos(scheduler.getNanos());
    Reply reply = script.apply(scheduler.getNanos());
    scheduler.scheduleAt(
        scheduler.getNanos() + reply.latencyNanos(),
        () -> exchange.onResponse(reply.response(), scheduler.getNanos()));
  }
}
