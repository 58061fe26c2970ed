package dev.candor.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.config.RouteConfig;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SettingsReloaderTest implements SettingsReloader.Target {
  private final SettingsReloader reloader = new SettingsReloader(this);
  private final List<String> events = new CopyOnWriteArrayList<>();
  private volatile boolean isBusy = true;
  private volatile String filePath = "/first";

  @AfterEach
  void closeReloader() {
    reloader.close();
  }

  @Test
  void reloadAtABusyNodeRestrictsItAndIsRepeatedWithTheSameSettings() {
    reloader.reloadSettings(this::readFile);
    assertThat(events).containsExactly("restricted /first");
    assertThat(reloader.getProblem()).contains("busy");

    filePath = "/unsignalled";
    isBusy = false;
    await().until(() -> reloader.getProblem() == null);
    assertThat(events).containsExactly("restricted /first", "applied /first");
  }

  @Test
  void laterReloadReplacesAPendingOne() {
    reloader.reloadSettings(this::readFile);
    filePath = "/second";
    reloader.reloadSettings(this::readFile);
    isBusy = false;

    await()
        .during(Duration.ofMillis(1_500))
        .until(
            () ->
                events.equals(
                    List.of("restricted /first", "restricted /second", "applied /second")));
  }

  @Override
  public void applySettings(NodeConfig config, long timeoutMillis) {
    if (isBusy) {
      throw new IllegalStateException("an HTTP thread was busy");
    }
    events.add("applied " + config.routes().getFirst().path());
  }

  @Override
  public void restrictRequests(List<RouteConfig> routes, PostgresConfig postgres) {
    events.add("restricted " + routes.getFirst().path());
  }

  private ConfigLoader readFile() {
    return new ConfigLoader().addYaml("routes: [{path: " + filePath + ", access: public}]", "file");
  }
}
