package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.lease.LeaseClock;
import dev.candor.server.output.FatalErrors;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exhausts the direct memory of a child JVM, which does not exit for that by itself. */
@Timeout(120)
class FatalErrorTest {
  @ParameterizedTest
  @ValueSource(strings = {"flush", "task", "thread"})
  void errorHaltsTheProcess(String site) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                FatalErrorTest.class.getName(),
                site)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isEqualTo(FatalErrors.EXIT_CODE);
    assertThat(output).contains("direct buffer memory");
  }

  /** Exits with 0 if the process outlives an error at the site in {@code arguments[0]}. */
  public static void main(String[] arguments) throws InterruptedException {
    try {
      FatalErrors.installHandler();
      Runnable allocation = () -> ByteBuffer.allocateDirect(1 << 30).clear();
      EventLoop loop = EventLoops.createGroup("mesh", 1).next();
      var clock = new LeaseClock(System::nanoTime, System::currentTimeMillis);
      var driver = new MachineDriver(loop, clock, allocation);
      switch (arguments[0]) {
        case "flush" -> loop.submit(driver::stop).await();
        case "task" -> loop.submit(() -> driver.runTask(allocation)).await();
        default -> Thread.ofPlatform().start(allocation).join();
      }
    } finally {
      System.exit(0);
    }
  }
}
