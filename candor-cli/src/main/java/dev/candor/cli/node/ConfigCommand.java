package dev.candor.cli.node;

import dev.candor.cli.support.ConfigOptions;
import dev.candor.core.node.Role;
import dev.candor.server.admin.NodeSecurity;
import dev.candor.server.config.ConfigException;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code candor config}. */
@Command(
    name = "config",
    description = "Work with configuration files.",
    subcommands = ConfigCommand.Check.class)
public final class ConfigCommand {
  @Command(name = "check", description = "Validate settings without starting a node.")
  static final class Check implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", arity = "0..*", description = "The same as --config.")
    List<Path> files = new ArrayList<>();

    @Option(
        names = "--role",
        paramLabel = "origin|edge",
        description =
            "Also check this host's addresses, certificates and tokens, as such a node does when it starts.")
    @Nullable Role role;

    @Mixin ConfigOptions options = new ConfigOptions();

    @Override
    public Integer call() throws IOException {
      options.files.addAll(files);
      ConfigException.require(!options.files.isEmpty(), "", "name the file to check");
      for (Path file : options.files) {
        ConfigException.require(
            !Files.isRegularFile(file) || Files.size(file) > 0, file.toString(), "is empty");
      }
      ConfigLoader loader = options.createLoader(System.getenv());
      NodeConfig config =
          role == null ? loader.load() : loader.set("role", role.name(), "--role").load();
      // A file without shards may be meant for 'cluster up' or --dev, which supply the ID.
      if (role != null || loader.isSet("shards")) {
        var _ = config.requireClusterId();
      }
      if (role != null) {
        try {
          new NodeSecurity(config).close();
        } catch (ConfigException e) {
          throw loader.addSource(e);
        }
      }
      System.out.printf(
          "The configuration is valid. Shards: %d  Seeds: %d  Routes: %d  Placement fingerprint: %016x%n",
          config.shards().size(),
          config.seeds().size(),
          config.routes().size(),
          config.computePlacementFingerprint());
      return 0;
    }
  }
}
