package dev.candor.cli.request;

import dev.candor.client.CandorClient;
import dev.candor.client.Session;
import dev.candor.server.config.ConfigException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code candor purge}. */
@Command(
    name = "purge",
    description = "Invalidate rendered pages by tag, path or prefix, and print the versions.")
public final class PurgeCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "TAG|PATH",
      arity = "0..*",
      description = "A Surrogate-Key tag, or a page's path if it starts with /.")
  List<String> subjects = new ArrayList<>();

  @Option(
      names = "--prefix",
      paramLabel = "PATH",
      description = "Purge this path and every path below it. Repeatable.")
  List<String> prefixes = new ArrayList<>();

  @Spec @Nullable CommandSpec spec;
  @Mixin AfterOption after = new AfterOption();
  @Mixin TargetOptions target = new TargetOptions();

  @Override
  public Integer call() throws IOException {
    if (subjects.isEmpty() && prefixes.isEmpty()) {
      throw new ParameterException(
          Objects.requireNonNull(spec).commandLine(), "Missing a TAG, a PATH or --prefix");
    }
    // The URL of a page names the site, which must not get the write token.
    Stream.concat(subjects.stream(), prefixes.stream())
        .forEach(
            argument ->
                ConfigException.require(
                    !TargetOptions.isUrl(argument),
                    argument,
                    "is a URL; pass only its path, and name the origin with --url"));
    List<String> tags = subjects.stream().filter(subject -> !subject.startsWith("/")).toList();
    try (CandorClient client = target.openClient(TargetOptions.Port.ORIGIN)) {
      Session session = after.openSession(client);
      if (!tags.isEmpty()) {
        session.purgeTags(tags);
      }
      subjects.stream().filter(subject -> subject.startsWith("/")).forEach(session::purgePath);
      session.purgePrefixes(prefixes);
      target.printResult(
          Map.of("version", session.getVersions().toString()), session.getVersions());
    }
    return 0;
  }
}
