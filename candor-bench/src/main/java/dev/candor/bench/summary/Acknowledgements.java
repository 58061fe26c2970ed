package dev.candor.bench.summary;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The distinct acknowledgements that one worker knows, in the order of their arrival. Thread-safe.
 */
public final class Acknowledgements {
  private final Set<Acknowledgement> known = new HashSet<>();
  private final List<Acknowledgement> ordered = new ArrayList<>();

  public synchronized void add(Acknowledgement acknowledgement) {
    if (known.add(acknowledgement)) {
      ordered.add(acknowledgement);
    }
  }

  public synchronized List<Acknowledgement> listFrom(int index) {
    return List.copyOf(ordered.subList(Math.min(index, ordered.size()), ordered.size()));
  }
}
