package dev.candor.server.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.output.QueuedOutput;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class QueuedOutputTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final ByteArrayOutputStream received = new ByteArrayOutputStream();
  private final CompletableFuture<Void> writeStarted = new CompletableFuture<>();
  private final CompletableFuture<Void> unblocked = new CompletableFuture<>();
  private volatile boolean isFailing;
  private final QueuedOutput output =
      QueuedOutput.start(
          new OutputStream() {
            @Override
            public void write(int value) throws IOException {
              writeStarted.complete(null);
              unblocked.join();
              if (isFailing) {
                throw new IOException("No space left on device");
              }
              received.write(value);
            }
          },
          1 << 17);
  private final PrintStream log = new PrintStream(output, false, UTF_8);

  @Test
  void blockedStreamLosesOldestLinesAndGetsTheirCount() throws InterruptedException {
    log.println("first");
    writeStarted.join();
    IntStream.range(0, 10_000).forEach(log::println);
    assertThat(output.awaitWritten(Duration.ofMillis(10))).isFalse();
    int droppedCount = (int) output.getDroppedCount();
    unblocked.complete(null);
    output.awaitWritten(TIMEOUT);

    List<String> lines = received.toString(UTF_8).lines().toList();
    assertThat(droppedCount).isBetween(1, 9_000);
    assertThat(lines.getFirst()).isEqualTo("first");
    assertThat(lines.get(1)).contains("Dropped " + droppedCount + " log lines");
    assertThat(lines.subList(2, lines.size()))
        .isEqualTo(IntStream.range(droppedCount, 10_000).mapToObj(Integer::toString).toList());
  }

  @Test
  void failedWriteCountsAsDropped() throws InterruptedException {
    unblocked.complete(null);
    isFailing = true;
    log.println("lost");
    output.awaitWritten(TIMEOUT);
    isFailing = false;
    log.println("kept");
    output.awaitWritten(TIMEOUT);

    assertThat(received.toString(UTF_8)).contains("Dropped 1 log lines").endsWith("\nkept\n");
  }

  @Test
  void longUnterminatedLineArrivesWhole() throws InterruptedException {
    unblocked.complete(null);
    String line = "x".repeat(100_000);
    log.print(line);
    output.awaitWritten(TIMEOUT);

    assertThat(received.toString(UTF_8)).isEqualTo(line);
  }
}
