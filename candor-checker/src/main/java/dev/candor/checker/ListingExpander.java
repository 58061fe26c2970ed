package dev.candor.checker;

import dev.candor.client.Version;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Turns a read of a collection of stored keys into a read of each written key one segment below it.
 * A listed member has its own version, and any other is a 404 at the collection's version.
 */
final class ListingExpander {
  private final History history;
  private final Findings findings;
  private final BitSet listingKeyIds = new BitSet();
  private final Map<String, SortedSet<String>> writtenKeysByParent = new HashMap<>();

  /** {@code history} must have all writes. */
  ListingExpander(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
    for (History.KeyWrite write : history.writes) {
      String key = history.keys.getName(write.keyId());
      writtenKeysByParent.computeIfAbsent(getParent(key), _ -> new TreeSet<>()).add(key);
    }
  }

  /** Adds the history's {@code listingReads} to it. */
  void expandReads() {
    int plainInputCount = history.inputKeys.size();
    history.listingReads.forEach(this::addRead);
    for (int index = 0; index < plainInputCount; index++) {
      int input = index;
      int read = history.inputReads.getInt(input);
      if (history.isServed(read) && listingKeyIds.get(history.inputKeys.getInt(input))) {
        findings.addCase(
            Promise.INTEGRITY,
            false,
            history.readCompletions.getLong(read),
            () -> history.describeInput(input) + " without a listing, although it is a collection");
      }
    }
  }

  private void addRead(Read read) {
    List<Item> items = new ArrayList<>(read.items());
    List<Item> unlistedItems = new ArrayList<>();
    for (Item item : read.items()) {
      if (item.listing() != null) {
        List<Item> members = item.listing().members();
        checkListing(read, item, members);
        items.addAll(members);
        Set<String> unlistedKeys =
            new TreeSet<>(writtenKeysByParent.getOrDefault(item.key(), new TreeSet<>()));
        members.forEach(member -> unlistedKeys.remove(member.key()));
        unlistedKeys.forEach(key -> unlistedItems.add(new Item(key, item.version(), Item.ABSENT)));
        int keyId = history.internKey(item, read.invokedNanos());
        history.derivedKeyIds.set(keyId);
        listingKeyIds.set(keyId);
      }
    }
    items.addAll(unlistedItems);
    history.addRead(
        new Read(
            read.node(),
            read.invokedNanos(),
            read.completedNanos(),
            read.outcome(),
            items,
            read.after()));
    int inputCount = history.inputKeys.size();
    history.unlistedInputs.set(inputCount - unlistedItems.size(), inputCount);
  }

  private void checkListing(Read read, Item collection, List<Item> members) {
    Version version = Objects.requireNonNull(collection.version());
    String previousKey = "";
    for (Item member : members) {
      findings.addCase(
          Promise.INTEGRITY,
          getParent(member.key()).equals(collection.key())
              && member.key().compareTo(previousKey) > 0
              && Objects.requireNonNull(member.version()).shard() == version.shard()
              && PackedVersions.pack(member.version()) <= PackedVersions.pack(version),
          read.completedNanos(),
          () ->
              "%s at %s lists %s at %s, which is out of order, later or not one segment below it"
                  .formatted(collection.key(), version, member.key(), member.version()));
      previousKey = member.key();
    }
  }

  private static String getParent(String key) {
    return key.substring(0, Math.max(0, key.lastIndexOf('/')));
  }
}
