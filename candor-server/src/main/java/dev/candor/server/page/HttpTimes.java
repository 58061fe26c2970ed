package dev.candor.server.page;

import io.netty.handler.codec.http.HttpHeaders;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Parses HTTP's dates and durations. Netty's date parser follows the lenient rules for cookies,
 * which would turn an invalid Expires into a lifetime.
 */
final class HttpTimes {
  private static final Pattern SECONDS = Pattern.compile("0*+([0-9]*+)");
  private static final int MAX_DIGIT_COUNT = 12;
  private static final long MAX_SECONDS = 1_000_000_000_000L;

  /** A two-digit year must not be taken as more than 50 years in the future. */
  private static final int FIRST_TWO_DIGIT_YEAR = 1976;

  /** The three formats of RFC 9110, 5.6.7. */
  private static final List<DateTimeFormatter> DATE_FORMATS =
      Stream.of(
              startFormat("EEE, dd MMM uuuu HH:mm:ss 'GMT'"),
              startFormat("EEEE, dd-MMM-")
                  .appendValueReduced(ChronoField.YEAR, 2, 2, FIRST_TWO_DIGIT_YEAR)
                  .appendPattern(" HH:mm:ss 'GMT'"),
              startFormat("EEE MMM ppd HH:mm:ss uuuu"))
          .map(builder -> builder.toFormatter(Locale.US))
          .toList();

  private static final FieldCache<OptionalLong> PARSED_DATES =
      new FieldCache<>(HttpTimes::parseDate);
  private static final FieldCache<Long> PARSED_DURATIONS =
      new FieldCache<>(HttpTimes::parseDuration);

  private HttpTimes() {}

  /** Returns the epoch milliseconds of a date field, unless it is absent, repeated or invalid. */
  static OptionalLong parseDateMillis(HttpHeaders headers, CharSequence name) {
    List<String> lines = headers.getAll(name);
    return lines.size() == 1 ? PARSED_DATES.getResult(lines.getFirst()) : OptionalLong.empty();
  }

  private static OptionalLong parseDate(String text) {
    for (DateTimeFormatter format : DATE_FORMATS) {
      try {
        LocalDateTime time = LocalDateTime.parse(text, format);
        if (time.getYear() >= 0 && time.getYear() <= 9_999) {
          return OptionalLong.of(time.toInstant(ZoneOffset.UTC).toEpochMilli());
        }
      } catch (DateTimeParseException e) {
        // The next format may match.
      }
    }
    return OptionalLong.empty();
  }

  /** Returns delta-seconds (RFC 9111, 1.2.2) in milliseconds, or 0 if {@code text} is invalid. */
  static long parseDurationMillis(String text) {
    return PARSED_DURATIONS.getResult(text);
  }

  private static long parseDuration(String text) {
    Matcher matcher = SECONDS.matcher(text);
    if (!matcher.matches() || matcher.group(1).isEmpty()) {
      return 0;
    }
    String digits = matcher.group(1);
    return 1_000 * (digits.length() > MAX_DIGIT_COUNT ? MAX_SECONDS : Long.parseLong(digits));
  }

  private static DateTimeFormatterBuilder startFormat(String pattern) {
    return new DateTimeFormatterBuilder().parseCaseInsensitive().appendPattern(pattern);
  }
}
