package dev.candor.cli.support;

import dev.candor.server.config.ConfigLoader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The flags that supply arbitrary settings. */
public final class ConfigOptions {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      defaultValue = "${env:CANDOR_CONFIG}",
      description = "A YAML file of settings. Repeatable; a later file overrides an earlier one.")
  public List<Path> files = new ArrayList<>();

  @Option(
      names = "--set",
      paramLabel = "SETTING=VALUE",
      description = "Any setting, such as edge.cache_size=1GiB. Repeatable.")
  Map<String, String> settings = new LinkedHashMap<>();

  /** Adds the files, then the {@code CANDOR_*} variables, then {@code --set}. */
  public ConfigLoader createLoader(Map<String, String> environment) throws IOException {
    return addSettings(new ConfigLoader(), environment);
  }

  /** As {@link #createLoader}, over the settings that {@code loader} already has. */
  public ConfigLoader addSettings(ConfigLoader loader, Map<String, String> environment)
      throws IOException {
    for (Path file : files) {
      loader.addFile(file);
    }
    loader.addEnvironment(environment);
    settings.forEach((setting, value) -> loader.set(setting, value, "--set"));
    return loader;
  }

  /** Returns the same flags, for a child process. */
  public List<String> toArguments() {
    List<String> arguments = new ArrayList<>();
    files.forEach(file -> arguments.add("--config=" + file));
    settings.forEach((setting, value) -> arguments.add("--set=" + setting + "=" + value));
    return arguments;
  }
}
