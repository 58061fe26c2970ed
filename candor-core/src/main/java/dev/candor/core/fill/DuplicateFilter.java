package dev.candor.core.fill;

import dev.candor.core.node.Address;
import java.util.LinkedHashMap;

/**
 * Lets an origin execute a query once, although its owner sends it over several routes. An owner
 * sends its outstanding queries over each route in the order of their IDs, so the highest ID
 * suffices.
 */
final class DuplicateFilter {
  private static final int MAX_OWNER_COUNT = 4_096;

  /** Least recently active owner first. */
  private final LinkedHashMap<Address, Long> highestIds = new LinkedHashMap<>();

  /** Returns false if {@code owner} has already sent {@code queryId} or a later one. */
  boolean addQuery(Address owner, long queryId) {
    Long highestId = highestIds.get(owner);
    if (highestId != null && (highestId == queryId || FillQuery.isLaterId(highestId, queryId))) {
      return false;
    }
    highestIds.putLast(owner, queryId);
    if (highestIds.size() > MAX_OWNER_COUNT) {
      highestIds.pollFirstEntry();
    }
    return true;
  }
}
