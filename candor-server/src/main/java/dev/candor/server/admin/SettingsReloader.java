package dev.candor.server.admin;

import dev.candor.server.config.ConfigException;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.config.RouteConfig;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a reload pending until it is applied or another replaces it. Meanwhile its routes restrict
 * requests, so that no failure leaves a closed route open.
 */
final class SettingsReloader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SettingsReloader.class);
  private static final long RETRY_INTERVAL_MILLIS = 1_000;

  /** The idle HTTP threads wait this long for a busy one, and serve nothing meanwhile. */
  private static final long FIRST_TIMEOUT_MILLIS = 500;

  private static final long RETRY_TIMEOUT_MILLIS = 2_000;

  /** The nodes that take the settings. */
  interface Target {
    /** Applies {@code config} entirely, or throws and changes nothing. */
    void applySettings(NodeConfig config, long timeoutMillis);

    /** Adds the restrictions of {@code routes} until settings are applied. */
    void restrictRequests(List<RouteConfig> routes, @Nullable PostgresConfig postgres);
  }

  private final Target target;
  private final ScheduledExecutorService retries =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("settings-reloader").factory());
  private @Nullable Reload latest;
  private volatile @Nullable String problem;

  SettingsReloader(Target target) {
    this.target = target;
  }

  /** Makes the first attempt on this thread. */
  synchronized void reloadSettings(Callable<ConfigLoader> source) {
    latest = new Reload(source);
    runAttempt(latest);
  }

  /** Returns why the last reload is not applied, or null if it is. */
  @Nullable String getProblem() {
    return problem;
  }

  @Override
  public void close() {
    retries.shutdownNow();
  }

  private synchronized void runAttempt(Reload reload) {
    if (!reload.equals(latest)) {
      return;
    }
    try {
      if (reload.tryApply()) {
        problem = null;
        return;
      }
    } catch (Exception e) {
      String failure = "Cannot reload the settings: " + e.getMessage();
      if (!failure.equals(reload.loggedFailure)) {
        reload.loggedFailure = failure;
        LOGGER.error(
            "{}. Retrying; meanwhile requests must pass the old and any new routes", failure);
      }
      problem = failure;
    }
    reload.isRetry = true;
    var _ =
        retries.schedule(() -> runAttempt(reload), RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** The attempts that follow one signal. */
  private final class Reload {
    private final Callable<ConfigLoader> source;

    /** Once the file is valid it is not read again, so that a later edit needs its own signal. */
    private @Nullable NodeConfig config;

    private @Nullable NodeConfig lastRead;
    private @Nullable List<RouteConfig> restrictedRoutes;
    private @Nullable String loggedFailure;
    private boolean isRetry;

    Reload(Callable<ConfigLoader> source) {
      this.source = source;
    }

    boolean tryApply() throws Exception {
      if (config == null) {
        NodeConfig previous = lastRead;
        lastRead = null;
        lastRead = readSettings();
        // No signal says that the file's writer has finished, so it must be the same twice.
        if (isRetry && !lastRead.equals(previous)) {
          return false;
        }
        config = lastRead;
        restrictedRoutes = null;
      }
      try {
        target.applySettings(config, isRetry ? RETRY_TIMEOUT_MILLIS : FIRST_TIMEOUT_MILLIS);
        return true;
      } catch (RuntimeException e) {
        restrictRequests(config.routes(), config.postgres());
        throw e;
      }
    }

    private NodeConfig readSettings() throws Exception {
      ConfigLoader loader = source.call();
      try {
        return loader.load();
      } catch (ConfigException e) {
        loader.findRoutes().ifPresent(routes -> restrictRequests(routes, null));
        throw e;
      }
    }

    private void restrictRequests(List<RouteConfig> routes, @Nullable PostgresConfig postgres) {
      if (!routes.equals(restrictedRoutes)) {
        target.restrictRequests(routes, postgres);
        restrictedRoutes = routes;
      }
    }
  }
}
