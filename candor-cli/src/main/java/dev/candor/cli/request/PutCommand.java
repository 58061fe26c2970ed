package dev.candor.cli.request;

import dev.candor.client.CandorClient;
import dev.candor.client.Keys;
import dev.candor.client.Session;
import dev.candor.client.Version;
import dev.candor.server.config.ConfigException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code candor put}. */
@Command(name = "put", description = "Write a key at its origin, and print the new version.")
public final class PutCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "KEY", description = "A key or a full URL.")
  String key = "";

  @Parameters(
      index = "1",
      paramLabel = "VALUE",
      arity = "0..1",
      description = "The body, unless --file supplies it.")
  @Nullable String value;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "Read the body from a file, or from standard input if FILE is -.")
  @Nullable String file;

  @Option(
      names = "--content-type",
      paramLabel = "TYPE",
      description =
          "The stored media type (default: text/plain for VALUE, application/octet-stream for --file).")
  @Nullable String contentType;

  @Option(
      names = "--if-match",
      paramLabel = "VERSION",
      description = "Write only if this is the key's current version.")
  @Nullable String expectedVersion;

  @Mixin AfterOption after = new AfterOption();
  @Mixin TargetOptions target = new TargetOptions();

  @Override
  public Integer call() throws IOException {
    String path = Keys.normalize(target.resolveKey(key));
    byte[] body = readBody();
    String type =
        Objects.requireNonNullElse(
            contentType, value != null ? "text/plain; charset=utf-8" : "application/octet-stream");
    try (CandorClient client = target.openClient(TargetOptions.Port.ORIGIN)) {
      Session session = after.openSession(client);
      Version version =
          expectedVersion == null
              ? session.put(path, body, type)
              : session.putIfMatch(path, body, type, Version.parse(expectedVersion));
      target.printResult(new WriteResult(path, version.toString()), version);
    }
    return 0;
  }

  private byte[] readBody() throws IOException {
    ConfigException.require((value == null) != (file == null), "", "pass either VALUE or --file");
    if (value != null) {
      return value.getBytes(StandardCharsets.UTF_8);
    }
    return "-".equals(file)
        ? System.in.readAllBytes()
        : Files.readAllBytes(Path.of(Objects.requireNonNull(file)));
  }
}
