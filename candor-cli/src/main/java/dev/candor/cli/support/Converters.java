package dev.candor.cli.support;

import dev.candor.server.config.ByteSize;
import dev.candor.server.config.Ports;
import dev.candor.server.config.Units;
import java.net.URI;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine;

/** Gives flags the same syntax as settings. */
public final class Converters {
  private Converters() {}

  public static CommandLine register(CommandLine commandLine) {
    return commandLine
        .registerConverter(Duration.class, adaptParser(Units::parseDuration))
        .registerConverter(ByteSize.class, adaptParser(Units::parseByteSize))
        .registerConverter(URI.class, adaptParser(Ports::parseHttpUrl))
        .setCaseInsensitiveEnumValuesAllowed(true);
  }

  private static <T> CommandLine.ITypeConverter<T> adaptParser(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        throw new CommandLine.TypeConversionException(e.getMessage());
      }
    };
  }
}
