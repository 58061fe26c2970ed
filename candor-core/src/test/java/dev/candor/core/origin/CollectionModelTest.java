package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.collection.SortColumn;
import dev.candor.core.collection.WildcardPattern;
import dev.candor.core.delta.CommitTimes;
import dev.candor.core.delta.KeyHashes;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares collections with a map of their rows, as an edge that follows the deltas sees them. */
class CollectionModelTest {
  private static final String REFUSED = "refused";
  private static final String ABSENT = "absent";
  private static final List<String> BOOKS = List.of("/books/A", "/books/B", "/books/C");

  /** A row without a symbol is withheld. */
  private record Row(int id, String symbol, int price, int size) {
    Change toChange() {
      return symbol == null
          ? new Change("/orders/" + id, Value.WITHHELD_CONTENT_TYPE, new byte[] {'?'})
          : createPut(
              "/orders/" + id,
              "{\"id\":%d,\"symbol\":\"%s\",\"price\":%d,\"size\":%d}"
                  .formatted(id, symbol, price, size));
    }
  }

  private final MemoryStore store = new MemoryStore();
  private final List<SnapshotHistory.Entry> history = new ArrayList<>();
  private final Map<Integer, Row> rows = new HashMap<>();
  private final Map<String, ShardReader.StoredVersion> cached = new HashMap<>();
  private CollectionCatalog catalog = new CollectionCatalog();
  private ShardMetadata metadata = new ShardMetadata();
  private KeyIndex keyIndex = new KeyIndex(1, 1 << 20);
  private long tick = 10;
  private int lastMutationBytes;
  private int lastReadCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void everyTickShowsTheRowsOfThatTick(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int limit = 0;
    boolean isTableWithheld = false;
    int servedCount = 0;
    for (int step = 0; step < 400; step++) {
      List<Change> changes = new ArrayList<>();
      // The table grows, empties and grows again.
      int deletePercent = step / 100 == 2 ? 99 : 15;
      for (int count = random.nextInt(step % 2 == 0 ? 3 : 200); count > 0; count--) {
        changes.add(changeRandomRow(random, deletePercent));
      }
      if (step == 50 || random.nextInt(60) == 0) {
        limit =
            step == 50
                ? 7
                : List.of(0, 1, 40, CollectionDefinition.NO_LIMIT).get(random.nextInt(4));
        changes.add(random.nextInt(changes.size() + 1), createDefinition(limit));
      } else if (random.nextInt(isTableWithheld ? 3 : 50) == 0) {
        isTableWithheld = !isTableWithheld;
        changes.add(
            isTableWithheld
                ? WithheldKeys.createWithholding("/orders/*", "copying")
                : WithheldKeys.createRelease("/orders/*"));
      } else if (catalog.hasWork()) {
        changes.add(createDefinition(limit));
      }
      commitChanges(changes);
      boolean isRefused =
          isTableWithheld
              || catalog.indexes.stream().anyMatch(index -> index.lastIndexedKey != null)
              || rows.values().stream().anyMatch(row -> row.symbol == null);
      for (String book : BOOKS) {
        String expected = limit == 0 ? ABSENT : isRefused ? REFUSED : formatBook(book, limit);
        assertThat(readThroughCache(book)).as("step %d, %s", step, book).isEqualTo(expected);
        servedCount += expected.startsWith("[") ? 1 : 0;
      }
    }
    assertThat(servedCount).isGreaterThan(200);

    do {
      commitChanges(List.of(createDefinition(0)));
    } while (catalog.hasWork());
    assertThat(metadata.getKeyCount()).isEqualTo(rows.size());
    store
        .openSnapshot()
        .scan(new byte[] {'x'}, new byte[] {'y'}, (key, _) -> assertThat(key).isNull());
  }

  /**
   * Sweeps name keys that have been written since. A truncation ends after its sweeps, or another
   * truncation, a withholding or a release replaces it.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void truncationHidesOnlyTheRowsOfEarlierTicks(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Map<Integer, Row> truncatedRows = new HashMap<>();
    Map<String, String> previousBodies = new HashMap<>();
    int limit = 7;
    boolean isTruncated = false;
    boolean hasSuccessor = false;
    int endCount = 0;
    commitChanges(List.of(createDefinition(limit)));
    for (int step = 0; step < 400; step++) {
      List<Change> changes = new ArrayList<>();
      boolean isTableWithheld = false;
      int action = random.nextInt(40);
      if (action < 2) {
        truncatedRows.putAll(rows);
        rows.clear();
        isTruncated = hasSuccessor = true;
      } else if (action < 4 && isTruncated) {
        rows.putAll(truncatedRows);
        truncatedRows.clear();
        isTruncated = false;
        isTableWithheld = action == 2;
        changes.add(
            isTableWithheld
                ? WithheldKeys.createWithholding("/orders/*", "copying")
                : WithheldKeys.createRelease("/orders/*"));
      } else if (action == 4) {
        hasSuccessor = false;
        changes.add(createDefinition(++limit));
      } else if (isTruncated && truncatedRows.isEmpty()) {
        isTruncated = false;
        endCount++;
        changes.add(Truncation.createEnd("/orders/*"));
      } else if (catalog.hasWork()) {
        changes.add(createDefinition(limit));
      }
      for (int count = random.nextInt(step % 2 == 0 ? 3 : 30); count > 0; count--) {
        int id = random.nextInt(100);
        truncatedRows.remove(id);
        changes.add(changeRow(id, random, 15));
      }
      if (action < 2) {
        changes.add(Truncation.createStart("/orders/*"));
      }
      List<Integer> sweptIds = random.ints(step % 3 * 25L, 0, 100).boxed().toList();
      sweptIds.forEach(truncatedRows::remove);
      commitRequests(
          List.of(
              changes,
              Truncation.createSweep(sweptIds.stream().map(id -> "/orders/" + id).toList())));

      Map<String, String> bodies = new HashMap<>();
      boolean isRefused =
          isTableWithheld
              || (isTruncated && !hasSuccessor)
              || rows.values().stream().anyMatch(row -> row.symbol == null);
      for (String book : BOOKS) {
        bodies.put(book, isRefused ? REFUSED : formatBook(book, limit));
      }
      for (int id = 0; id < 100; id++) {
        bodies.put("/orders/" + id, isTableWithheld ? REFUSED : formatRow(id));
      }
      bodies.forEach(
          (key, body) ->
              assertThat(readThroughCache(key)).as("%s at %d", key, tick).isEqualTo(body));
      previousBodies.forEach(
          (key, body) ->
              assertThat(describeValue(readVersions(key, tick - 1).getFirst().value()))
                  .as("%s at %d", key, tick - 1)
                  .isEqualTo(body));
      previousBodies = isTableWithheld ? Map.of() : bodies;
      if (isTableWithheld) {
        commitChanges(List.of(WithheldKeys.createRelease("/orders/*")));
      }
    }
    assertThat(endCount).isPositive();

    do {
      commitChanges(List.of(createDefinition(0)));
    } while (catalog.hasWork());
    assertThat(metadata.getKeyCount()).isEqualTo(rows.size() + truncatedRows.size());
  }

  @Test
  void changeBeyondTheLimitOrOutsideTheColumnsKeepsTheVersionAndWritesOneLeaf() {
    loadBook(20_000, 2);
    Version version = readVersions("/books/A", tick).getLast().value().version();

    commitChanges(List.of(new Row(20_000, "A", 5, 1).toChange()));
    assertThat(lastMutationBytes).isLessThan(4_000);
    commitChanges(List.of(new Row(19_999, "A", 19_999, 2).toChange()));
    assertThat(readVersions("/books/A", tick).getLast().value().version()).isEqualTo(version);

    commitChanges(List.of(Change.createDelete("/orders/19999")));
    assertThat(readVersions("/books/A", tick - 1))
        .map(stored -> describeValue(stored.value()))
        .containsExactly(
            "[{\"id\":19999,\"price\":19999},{\"id\":19998,\"price\":19998}]",
            "[{\"id\":19998,\"price\":19998},{\"id\":19997,\"price\":19997}]");
  }

  @Test
  void changeReadsOnePathOfItsTreeWhateverTheLimit() {
    loadBook(20_000, 10_000);

    for (int id : List.of(0, 9_999, 10_000, 19_999)) {
      commitChanges(List.of(Change.createDelete("/orders/" + id)));
      assertThat(lastReadCount).as("delete of %d", id).isLessThan(20);
      commitChanges(List.of(rows.get(id).toChange()));
      assertThat(lastReadCount).as("insert of %d", id).isLessThan(20);
    }
  }

  /** The book grows beyond its limit, empties, and grows again. */
  @ParameterizedTest
  @ValueSource(ints = {1, 30, 200})
  void versionChangesExactlyWithTheShownRows(int limit) {
    SplittableRandom random = new SplittableRandom(limit);
    loadBook(0, limit);
    for (int step = 0; step < 6_000; step++) {
      int id = step / 2_000 == 1 ? step % 400 : random.nextInt(400);
      Row row = rows.remove(id);
      if (row == null && step / 2_000 == 1) {
        continue;
      } else if (row == null) {
        rows.put(id, new Row(id, "A", random.nextInt(1_000), 1));
      }
      Value previous = readVersions("/books/A", tick).getLast().value();
      commitChanges(
          List.of(row == null ? rows.get(id).toChange() : Change.createDelete("/orders/" + id)));

      Value current = readVersions("/books/A", tick).getLast().value();
      assertThat(current.version().equals(previous.version()))
          .as("step %d", step)
          .isEqualTo(formatBook("/books/A", limit).equals(describeValue(previous)));
    }
  }

  /** A leader of 0.10.0 changes the tree and the version, and leaves the stored range. */
  @Test
  void rangeOfAnEarlierVersionIsNotTrusted() {
    loadBook(1_000, 2);
    byte[] rangeKey = StoreKeys.forShownRange(0, "/books/A");
    Mutations staleRange = new Mutations();
    staleRange.put(rangeKey, store.openSnapshot().get(rangeKey));
    commitChanges(List.of(Change.createDelete("/orders/999")));
    store.apply(staleRange);
    assertThat(readThroughCache("/books/A")).contains("998", "997");

    commitChanges(List.of(Change.createDelete("/orders/997")));

    assertThat(readThroughCache("/books/A")).contains("998", "996");
  }

  @Test
  void storedKeysAreListedAsEntriesUnlessTheyAreTooLargeOrHidden() {
    commitChanges(List.of(createPut("/lists/hidden", "value"), createPut("/lists/a/10", "\"é")));
    assertThat(readThroughCache("/lists/hidden")).isEqualTo("value");
    commitChanges(
        List.of(
            CollectionCatalog.createChange(
                CollectionCatalog.Source.ROUTES,
                List.of(CollectionDefinition.forStoredKeys("/lists/*"))),
            new Change("/lists/a/1", "", new byte[] {-1}),
            createPut("/lists/a/1/deeper", "no member"),
            createPut("/lists/hidden/1", "1"),
            createPut("/lists/large/1", "x".repeat(Value.MAX_BODY_BYTES))));

    assertThat(readThroughCache("/lists/a"))
        .isEqualTo(
            "[{\"key\":\"/lists/a/1\",\"version\":\"0:12:0\",\"value_base64\":\"/w==\"},"
                + "{\"key\":\"/lists/a/10\",\"version\":\"0:11:0\",\"value\":\"\\\"é\"}]");
    assertThat(readThroughCache("/lists/none")).isEqualTo("[]");
    assertThat(readThroughCache("/lists/large")).isEqualTo(REFUSED);
    assertThat(readThroughCache("/lists/hidden")).isEqualTo(REFUSED);
    commitChanges(
        List.of(Change.createDelete("/lists/hidden"), Change.createDelete("/lists/large/1")));
    assertThat(readThroughCache("/lists/hidden")).contains("/lists/hidden/1");
    assertThat(readThroughCache("/lists/large")).isEqualTo("[]");
  }

  /** An acknowledged DELETE of a collection would leave all its members. */
  @Test
  void keyOfACollectionTakesOnlyTheDeleteOfAHiddenValue() {
    commitChanges(
        List.of(
            createPut("/lists/hidden", "value"),
            createPut("/lists/a/1", "1"),
            CollectionCatalog.createChange(
                CollectionCatalog.Source.ROUTES,
                List.of(CollectionDefinition.forStoredKeys("/lists/*")))));
    var records = new RecordWriter(0, store.openSnapshot(), keyIndex, metadata, new Mutations(), 1);
    Predicate<Change> isRefused =
        change -> records.writesCollection(ChangeBatch.of(List.of(change)));

    assertThat(isRefused)
        .accepts(Change.createDelete("/lists/a"), createPut("/lists/hidden", "other"))
        .rejects(Change.createDelete("/lists/hidden"), Change.createDelete("/lists/a/1"));
  }

  @Test
  void truncatedRecordHidesNoCollectionUntilItCountsAgain() {
    commitChanges(List.of(createPut("/lists/a", "row"), createPut("/lists/a/1", "1")));
    commitChanges(
        List.of(
            Truncation.createStart("/lists/*"),
            CollectionCatalog.createChange(
                CollectionCatalog.Source.ROUTES,
                List.of(CollectionDefinition.forStoredKeys("/lists/*")))));
    var records = new RecordWriter(0, store.openSnapshot(), keyIndex, metadata, new Mutations(), 1);

    assertThat(readThroughCache("/lists/a")).contains("/lists/a/1");
    assertThat(records.writesCollection(ChangeBatch.of(List.of(Change.createDelete("/lists/a")))))
        .isTrue();
    commitChanges(List.of(WithheldKeys.createRelease("/lists/*")));
    assertThat(readThroughCache("/lists/a")).isEqualTo(REFUSED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"truncation", "withholding", "both", "truncation and new definition"})
  void backupHasNoHiddenRowAndStaysConsistent(String cause) {
    List<Change> changes = new ArrayList<>(List.of(createDefinition(2)));
    for (int id = 0; id < 20_000; id++) {
      changes.add(new Row(id, "HIDDEN", id, 1).toChange());
    }
    changes.add(createPut("/orders/1/note", "kept"));
    commitChanges(changes);
    if (!cause.equals("withholding")) {
      commitChanges(List.of(Truncation.createStart("/orders/*")));
    }
    int limit = cause.endsWith("definition") ? 3 : 2;
    Row laterRow = new Row(7, "A", 1, 1);
    commitChanges(List.of(laterRow.toChange(), createDefinition(limit)));
    if (!cause.startsWith("truncation")) {
      commitChanges(List.of(WithheldKeys.createWithholding("/orders/*", "copying")));
    }
    List<String> keys = List.of("/orders/1", "/orders/7", "/books/A", "/books/HIDDEN");
    List<String> expectedBodies = keys.stream().map(this::readThroughCache).toList();

    HiddenRecords.deleteAll(store.openSnapshot(), store::apply);
    metadata = ShardMetadata.load(store.openSnapshot());
    keyIndex = new KeyIndex(1, 1 << 20);
    commitChanges(List.of());

    store
        .openSnapshot()
        .scan(
            new byte[0],
            new byte[] {-1},
            (key, value) ->
                assertThat(List.of(key, value))
                    .noneMatch(
                        bytes ->
                            new String(bytes, StandardCharsets.ISO_8859_1).contains("HIDDEN")));
    assertThat(keys).map(this::readThroughCache).isEqualTo(expectedBodies);

    // The source copies the table again.
    commitChanges(List.of(laterRow.toChange(), WithheldKeys.createRelease("/orders/*")));
    while (catalog.hasWork()) {
      commitChanges(List.of(createDefinition(limit)));
    }
    assertThat(readThroughCache("/books/A")).isEqualTo("[{\"id\":7,\"price\":1}]");
    assertThat(readThroughCache("/books/HIDDEN")).isEqualTo("[]");
    assertThat(readThroughCache("/orders/1/note")).isEqualTo("kept");
    assertThat(metadata.getKeyCount()).isEqualTo(3);
  }

  private Change changeRandomRow(SplittableRandom random, int deletePercent) {
    Row marker = rows.values().stream().filter(row -> row.symbol == null).findAny().orElse(null);
    int id = marker != null && random.nextInt(50) == 0 ? marker.id : random.nextInt(1_500);
    return changeRow(id, random, deletePercent);
  }

  private Change changeRow(int id, SplittableRandom random, int deletePercent) {
    if (random.nextInt(100) < deletePercent) {
      rows.remove(id);
      return Change.createDelete("/orders/" + id);
    }
    String symbol =
        random.nextInt(2_000) == 0 ? null : List.of("A", "A", "A", "B").get(random.nextInt(4));
    rows.put(id, new Row(id, symbol, random.nextInt(-50, 50), random.nextInt(3)));
    return rows.get(id).toChange();
  }

  private String formatRow(int id) {
    Row row = rows.get(id);
    if (row == null) {
      return ABSENT;
    }
    return row.symbol == null ? REFUSED : new String(row.toChange().body(), StandardCharsets.UTF_8);
  }

  private String formatBook(String book, int limit) {
    return new TreeMap<>(rows)
        .values().stream()
            .filter(row -> book.equals("/books/" + row.symbol))
            .sorted(Comparator.comparingInt(Row::price).reversed())
            .limit(limit)
            .map(row -> "{\"id\":%d,\"price\":%d}".formatted(row.id, row.price))
            .collect(Collectors.joining(",", "[", "]"));
  }

  /** The row is in book A in the store, and in B after the commit's first write. */
  @Test
  void marginNamesTheCollectionsThatItsWriteLeavesAndEnters() {
    commitChanges(List.of(createDefinition(7), new Row(1, "A", 1, 1).toChange()));
    PendingWrite first = createWrite(new Row(1, "B", 1, 1).toChange(), CommitTimes.Margin.START);
    PendingWrite second = createWrite(new Row(1, "C", 1, 1).toChange(), CommitTimes.Margin.END);
    PendingWrite truncation =
        createWrite(Truncation.createStart("/orders/*"), CommitTimes.Margin.END);

    MarginKeys.assignKeys(List.of(first, second, truncation), store.openSnapshot(), catalog);

    assertThat(first.getMarginKeys())
        .isEqualTo(KeyHashes.of(List.of("/orders/1", "/books/A", "/books/B")));
    assertThat(second.getMarginKeys())
        .isEqualTo(KeyHashes.of(List.of("/orders/1", "/books/B", "/books/C")));
    assertThat(truncation.getMarginKeys()).isEqualTo(KeyHashes.ALL);
  }

  private static PendingWrite createWrite(Change change, CommitTimes.Margin margin) {
    return new PendingWrite(
        WriteRequest.createSourced(List.of(change), List.of(), new byte[1], 1).withMargin(margin),
        _ -> {},
        0);
  }

  /** A limit of 0 removes the definition. */
  private static Change createDefinition(int limit) {
    List<SortColumn> order =
        List.of(
            new SortColumn("price", SortColumn.Type.NUMBER, true),
            new SortColumn("id", SortColumn.Type.NUMBER, false));
    var rows =
        new CollectionDefinition.Rows(
            List.of("symbol"), List.of("id"), order, limit, List.of("price", "id"), null);
    var definition =
        new CollectionDefinition(
            new WildcardPattern("/books/*"), new WildcardPattern("/orders/*"), rows);
    return CollectionCatalog.createChange(
        CollectionCatalog.Source.TABLES, limit == 0 ? List.of() : List.of(definition));
  }

  /** A changed version must be higher, and an unchanged one must have the same body. */
  private String readThroughCache(String key) {
    ShardReader.StoredVersion current = readVersions(key, tick).getLast();
    ShardReader.StoredVersion held = cached.put(key, current);
    if (held != null) {
      Version version = current.value().version();
      assertThat(version).isGreaterThanOrEqualTo(held.value().version());
      if (held.keyId() >= 0) {
        assertThat(version)
            .as("a version that no delta announced")
            .isEqualTo(held.value().version());
      }
      if (version.equals(held.value().version())) {
        assertThat(current.value().body()).isEqualTo(held.value().body());
      }
    }
    return describeValue(current.value());
  }

  private static String describeValue(Value value) {
    if (value.isWithheld()) {
      return REFUSED;
    }
    return value.body() == null ? ABSENT : new String(value.body(), StandardCharsets.UTF_8);
  }

  private void commitChanges(List<Change> changes) {
    commitRequests(List.of(changes));
  }

  private void commitRequests(List<List<Change>> requests) {
    Mutations mutations = new Mutations();
    int changeCount = requests.stream().mapToInt(List::size).sum();
    var records =
        new RecordWriter(0, openCountingView(), keyIndex, metadata, mutations, changeCount);
    tick++;
    for (int index = 0; index < requests.size(); index++) {
      records.apply(ChangeBatch.of(requests.get(index)), new Version(0, tick, index));
    }
    BitSet changedIds = new BitSet();
    for (int keyId : records.finish()) {
      changedIds.set(keyId);
    }
    catalog = records.getCollectionCatalog();
    lastMutationBytes = mutations.getByteCount();
    metadata.save(mutations);
    store.apply(mutations);
    history.add(new SnapshotHistory.Entry(tick, store.openSnapshot()));
    cached.replaceAll(
        (_, held) ->
            held.keyId() >= 0 && changedIds.get(held.keyId())
                ? new ShardReader.StoredVersion(-1, held.value(), held.currentThrough())
                : held);
  }

  private StoreView openCountingView() {
    StoreView view = store.openSnapshot();
    lastReadCount = 0;
    return new StoreView() {
      @Override
      public byte[] get(byte[] key) {
        lastReadCount++;
        return view.get(key);
      }

      @Override
      public void scanWhile(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
        view.scanWhile(fromKey, toKey, visitor);
      }
    };
  }

  /** Stores rows of book A whose price is their ID. */
  private void loadBook(int rowCount, int limit) {
    List<Change> changes = new ArrayList<>(List.of(createDefinition(limit)));
    for (int id = 0; id < rowCount; id++) {
      rows.put(id, new Row(id, "A", id, 1));
      changes.add(rows.get(id).toChange());
    }
    commitChanges(changes);
  }

  private List<ShardReader.StoredVersion> readVersions(String key, long fromTick) {
    return new VersionReader(0, 0, tick, history, new RecentCollections())
        .readPrefix(List.of(new ShardReader.Lookup(key, fromTick)))
        .getFirst();
  }

  private static Change createPut(String key, String body) {
    return new Change(key, "application/json", body.getBytes(StandardCharsets.UTF_8));
  }
}
