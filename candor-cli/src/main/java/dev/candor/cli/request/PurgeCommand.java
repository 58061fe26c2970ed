package dev.candor.cli.request;

import dev.candor.client.CandorClient;
import dev.candor.client.Session;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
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
    List<String> resolved = subjects.stream().map(target::resolveKey).toList();
    List<String> tags = resolved.stream().filter(subject -> !subject.startsWith("/")).toList();
    try (CandorClient client = target.openClient(TargetOptions.Port.ORIGIN)) {
      Session session = after.openSession(client);
      if (!tags.isEmpty()) {
        session.purgeTags(tags);
      }
      resolved.stream().filter(subject -> subject.startsWith("/")).forEach(session::purgePath);
      session.purgePrefixes(prefixes.stream().map(target::resolveKey).toList());
      target.printResult(
          Map.of("version", session.getVersions().toString()), session.getVersions());
    }
    return 0;
  }
}
