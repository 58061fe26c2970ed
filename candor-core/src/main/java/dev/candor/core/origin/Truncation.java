package dev.candor.core.origin;

import dev.candor.core.collection.WildcardPattern;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Deletes all keys of a pattern in one tick, however many they are. The records of earlier ticks
 * are <em>truncated</em>: they read as absent, until sweeps have deleted them.
 *
 * <p>A truncation is stored as a rule of {@link WithheldKeys} whose reason names its tick, so a
 * version without truncations refuses those keys. A withholding or release of the pattern replaces
 * it, and the remaining records then count again: the source must compare them with its own data.
 */
public final class Truncation {
  /** No key that a client can name has these prefixes. */
  private static final String START_PREFIX = "truncate:";

  private static final String END_PREFIX = "truncated:";
  private static final String SWEEP_KEY = "sweep:";
  private static final String REASON_PREFIX = "its rows are being deleted, up to tick ";

  private Truncation() {}

  /** Returns the change that truncates the records of {@code pattern} from earlier ticks. */
  public static Change createStart(String pattern) {
    return Change.createDelete(START_PREFIX + pattern);
  }

  /** Returns the changes of a write that deletes those of {@code keys} that are truncated. */
  public static List<Change> createSweep(List<String> keys) {
    List<Change> changes = new ArrayList<>(List.of(Change.createDelete(SWEEP_KEY)));
    keys.forEach(key -> changes.add(Change.createDelete(key)));
    return changes;
  }

  /**
   * Returns the change that ends the truncation of {@code pattern}, if it has one. Sweeps of
   * earlier ticks must have deleted all of its truncated records.
   */
  public static Change createEnd(String pattern) {
    return Change.createDelete(END_PREFIX + pattern);
  }

  /** Returns the rule that {@code change} sets at {@code tick}, or null if it is no start. */
  static WithheldKeys.@Nullable Rule parseStart(Change change, long tick) {
    return change.key().startsWith(START_PREFIX)
        ? new WithheldKeys.Rule(
            new WildcardPattern(change.key().substring(START_PREFIX.length())),
            tick,
            (REASON_PREFIX + tick).getBytes(StandardCharsets.UTF_8))
        : null;
  }

  /** Returns the pattern whose truncation {@code change} ends, or null if it is no end. */
  static @Nullable WildcardPattern parseEnd(Change change) {
    return change.key().startsWith(END_PREFIX)
        ? new WildcardPattern(change.key().substring(END_PREFIX.length()))
        : null;
  }

  static boolean isSweep(ChangeBatch batch) {
    return batch.size() > 0 && batch.getKey(0).equals(SWEEP_KEY);
  }

  /** Returns the tick that {@code reason} names, or 0 if it is not that of a truncation. */
  static long parseTick(byte @Nullable [] reason) {
    String text = reason == null ? "" : new String(reason, StandardCharsets.UTF_8);
    return text.startsWith(REASON_PREFIX)
        ? Long.parseLong(text.substring(REASON_PREFIX.length()))
        : 0;
  }
}
