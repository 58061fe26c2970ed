package dev.candor.bench.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.clock.ManualScheduler;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardEndpointTest {
  private final ManualScheduler scheduler = new ManualScheduler();

  @Test
  void redirectBypassesASilentReplica() {
    var redirect = new Response(307, null, false, new byte[0], "http://host:12/key");
    var acknowledgement = new Response(204, "0:1:0", false, new byte[0]);
    var shard =
        new ShardEndpoint(
            Stream.of("http://host:2", "http://host:1", "http://host:12").map(URI::create).toList(),
            List.of(createReplica(redirect), _ -> {}, createReplica(acknowledgement)),
            scheduler);
    List<Response> responses = new ArrayList<>();

    shard.submit(
        new Exchange("PUT", "/key", null, null) {
          @Override
          protected void onResponse(Response response, long nowNanos) {
            responses.add(response);
          }
        });
    scheduler.runAllTasks();

    assertThat(responses).containsExactly(acknowledgement);
  }

  private Endpoint createReplica(Response response) {
    return new ScriptedEndpoint(scheduler, _ -> new ScriptedEndpoint.Reply(response, 1));
  }
}
