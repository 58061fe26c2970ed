package dev.candor.checker;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.candor.checker.HistoryFormat.Header;
import dev.candor.client.Version;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/** Reads history files and origin fill logs, and moves their times onto the common timeline. */
public final class HistoryReader {
  private static final int BATCH_SIZE = 4_096;

  private HistoryReader() {}

  /** Reads one file, or every {@code *.history} and {@code *.jsonl} file under a directory. */
  public static void read(Path path, Consumer<Event> consumer) throws IOException {
    read(List.of(path), consumer);
  }

  /** Parses the files in parallel; calls {@code consumer} from one thread at a time. */
  public static void read(List<Path> paths, Consumer<Event> consumer) throws IOException {
    read(paths, LongUnaryOperator.identity(), consumer);
  }

  /**
   * As {@link #read(List, Consumer)}, for a check on another clock than the common one.
   *
   * @param convertError maps a file's clock error to its error against that clock
   */
  public static void read(
      List<Path> paths, LongUnaryOperator convertError, Consumer<Event> consumer)
      throws IOException {
    Set<Path> files = new LinkedHashSet<>();
    for (Path path : paths) {
      for (Path file : listFiles(path)) {
        files.add(file.toAbsolutePath().normalize());
      }
    }
    Object lock = new Object();
    Consumer<List<Event>> drainBatch =
        batch -> {
          synchronized (lock) {
            batch.forEach(consumer);
          }
          batch.clear();
        };
    try {
      List.copyOf(files).parallelStream().forEach(file -> readFile(file, convertError, drainBatch));
    } catch (UncheckedIOException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
  }

  /** Reads one file's bytes. A file that does not start with a header is a fill log. */
  static void readStream(
      InputStream stream, LongUnaryOperator convertError, Consumer<Event> consumer)
      throws IOException {
    InputStream input = new BufferedInputStream(stream);
    input.mark(1);
    ObjectMapper mapper = input.read() == ':' ? HistoryFormat.SMILE : HistoryFormat.JSON;
    input.reset();
    long recordNumber = 1;
    try (JsonParser parser = mapper.createParser(input)) {
      JsonNode first = mapper.readTree(parser);
      if (first == null) {
        return;
      }
      Header header = first.has("result") ? null : parseHeader(first);
      if (header == null) {
        consumer.accept(parseFill(first));
      }
      ObjectReader eventReader = mapper.readerFor(Event.class);
      for (recordNumber = 2; parser.nextToken() != null; recordNumber++) {
        if (!parser.isExpectedStartObjectToken()) {
          throw new IllegalArgumentException("expected a JSON object");
        }
        consumer.accept(
            header == null
                ? parseFill(mapper.readTree(parser))
                : correctClock(eventReader.readValue(parser), header, convertError));
      }
    } catch (JsonProcessingException exception) {
      String problem =
          exception.getCause() == null
              ? exception.getOriginalMessage()
              : exception.getCause().getMessage();
      if (exception instanceof JsonMappingException mapping && !mapping.getPath().isEmpty()) {
        problem = "field " + mapping.getPath().getFirst().getFieldName() + ": " + problem;
      }
      throw new IOException("record " + recordNumber + ": " + problem, exception);
    } catch (IllegalArgumentException | DateTimeException | ArithmeticException exception) {
      throw new IOException("record " + recordNumber + ": " + exception.getMessage(), exception);
    }
  }

  private static void readFile(
      Path file, LongUnaryOperator convertError, Consumer<List<Event>> drainBatch) {
    List<Event> batch = new ArrayList<>();
    try (InputStream input = Files.newInputStream(file)) {
      readStream(
          input,
          convertError,
          event -> {
            batch.add(event);
            if (batch.size() == BATCH_SIZE) {
              drainBatch.accept(batch);
            }
          });
      drainBatch.accept(batch);
    } catch (IOException exception) {
      throw new UncheckedIOException(file + ": " + exception.getMessage(), exception);
    }
  }

  private static List<Path> listFiles(Path path) throws IOException {
    if (!Files.exists(path)) {
      throw new IOException("history " + path + " does not exist");
    }
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (Stream<Path> entries = Files.walk(path.toRealPath())) {
      List<Path> files =
          entries
              .filter(file -> file.toString().matches("(?s).*\\.(history|jsonl)"))
              .filter(Files::isRegularFile)
              .sorted()
              .toList();
      if (files.isEmpty()) {
        throw new IOException("directory " + path + " has no *.history or *.jsonl file");
      }
      return files;
    }
  }

  private static Header parseHeader(JsonNode record) throws JsonProcessingException {
    if (record.path("candor_history").intValue() != HistoryFormat.VERSION) {
      throw new IllegalArgumentException(
          "expected a header with \"candor_history\": %d, but its value is %s"
              .formatted(HistoryFormat.VERSION, record.get("candor_history")));
    }
    return HistoryFormat.JSON
        .reader()
        .without(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
        .treeToValue(record, Header.class);
  }

  private static Fill parseFill(JsonNode line) {
    return new Fill(
        Duration.between(Instant.EPOCH, Instant.parse(line.required("time").asText())).toNanos(),
        line.required("region").asText().intern(),
        line.required("key").asText(),
        Version.parse(line.required("version").asText()),
        line.required("result").asText().intern(),
        line.path("reason").asText().intern());
  }

  /** Widens each interval by the clock error, so that the error never causes a violation. */
  private static Event correctClock(Event event, Header header, LongUnaryOperator convertError) {
    long errorNanos = convertError.applyAsLong(header.clockErrorNanos());
    long early = header.clockOffsetNanos() - errorNanos;
    long late = header.clockOffsetNanos() + errorNanos;
    return switch (event) {
      case Read(var node, long invoked, long completed, var outcome, var items, var after) ->
          new Read(node, invoked + early, completed + late, outcome, items, after);
      case Write(long invoked, long completed, var outcome, var items, var after) ->
          new Write(invoked + early, completed + late, outcome, items, after);
      case Transaction(var database, long sequence, long invoked, long completed, var items) ->
          new Transaction(database, sequence, invoked + early, completed + late, items);
      case Fault fault ->
          new Fault(
              fault.kind(),
              fault.targets(),
              fault.peers(),
              fault.requestedNanos() + early,
              fault.startNanos() + late,
              Math.max(fault.startNanos() + late, fault.endNanos() + early),
              fault.recoveredNanos() + late);
      case Fill(long time, var region, var key, var version, var result, var reason) ->
          new Fill(time + header.clockOffsetNanos(), region, key, version, result, reason);
      case Node _, Preload _, Exclusion _ -> event;
    };
  }
}
