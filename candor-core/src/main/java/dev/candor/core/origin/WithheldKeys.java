package dev.candor.core.origin;

import dev.candor.core.collection.WildcardPattern;
import dev.candor.core.fill.Value;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The key patterns whose reads a source has suspended, so that it can rewrite one table in many
 * commits while the rest of the shard is served. In a pattern, {@code *} is one non-empty segment.
 *
 * <p>While a pattern is withheld, each of its keys reads as a {@linkplain Value#isWithheld marker}.
 * After the release, its versions are raised to the release's tick, so none precedes the marker.
 * The rule of a {@link Truncation} raises versions likewise, and withholds nothing.
 */
public final class WithheldKeys {
  /** No key that a client can name has this prefix. */
  private static final String CHANGE_PREFIX = "withhold:";

  private static final WithheldKeys NONE = new WithheldKeys(List.of(), RowSources.NONE);

  /**
   * The state of {@code pattern} since {@code tick}.
   *
   * @param reason null after a release
   * @param truncationTick the records of lower ticks read as absent; 0 without a {@link Truncation}
   */
  record Rule(WildcardPattern pattern, long tick, byte @Nullable [] reason, long truncationTick) {
    Rule(WildcardPattern pattern, long tick, byte @Nullable [] reason) {
      this(pattern, tick, reason, Truncation.parseTick(reason));
    }

    boolean isWithholding() {
      return reason != null && truncationTick == 0;
    }
  }

  private final List<Rule> rules;
  private final List<Rule> truncations = new ArrayList<>();

  /** They follow the rules in one record, from which 0.10.0 drops them when it copies a table. */
  private final RowSources sources;

  private WithheldKeys(List<Rule> rules, RowSources sources) {
    this.rules = rules;
    this.sources = sources;
    for (Rule rule : rules) {
      if (rule.truncationTick > 0) {
        truncations.add(rule);
      }
    }
  }

  /** Returns the change that refuses the keys of {@code pattern}; clients see {@code reason}. */
  public static Change createWithholding(String pattern, String reason) {
    return new Change(CHANGE_PREFIX + pattern, "", reason.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the change that serves {@code pattern} again. It has no effect on a served pattern. */
  public static Change createRelease(String pattern) {
    return Change.createDelete(CHANGE_PREFIX + pattern);
  }

  /** Returns the rule that {@code change} sets at {@code tick}, or null if it changes a key. */
  static @Nullable Rule parseChange(Change change, long tick) {
    return change.key().startsWith(CHANGE_PREFIX)
        ? new Rule(
            new WildcardPattern(change.key().substring(CHANGE_PREFIX.length())),
            tick,
            change.body())
        : null;
  }

  static WithheldKeys load(StoreView view) {
    byte[] encoded = view.get(StoreKeys.forWithheldKeys());
    if (encoded == null) {
      return NONE;
    }
    WireReader input = new WireReader(encoded);
    return new WithheldKeys(
        input.readList(
            reader ->
                new Rule(
                    new WildcardPattern(reader.readString()),
                    reader.readVarLong(),
                    reader.readBoolean() ? reader.readBytes() : null)),
        input.getRemainingBytes() == 0 ? RowSources.NONE : RowSources.decode(input));
  }

  void save(Mutations mutations) {
    WireWriter writer = new WireWriter();
    writer.writeList(
        rules,
        (rule, output) -> {
          output.writeString(rule.pattern.text());
          output.writeVarLong(rule.tick);
          output.writeBoolean(rule.reason != null);
          if (rule.reason != null) {
            output.writeBytes(rule.reason);
          }
        });
    sources.encode(writer);
    mutations.put(StoreKeys.forWithheldKeys(), writer);
  }

  RowSources getSources() {
    return sources;
  }

  /** Raises the versions of each pattern whose source changes to {@code tick}. */
  WithheldKeys withSources(RowSources updated, long tick) {
    WithheldKeys raised = this;
    for (WildcardPattern pattern : sources.listChangedPatterns(updated)) {
      raised = raised.withRule(new Rule(pattern, tick, getOwnRule(pattern).reason));
    }
    return new WithheldKeys(raised.rules, updated);
  }

  WithheldKeys withRule(Rule added) {
    return new WithheldKeys(
        Stream.concat(
                Stream.of(added),
                rules.stream().filter(rule -> !rule.pattern.equals(added.pattern)))
            .toList(),
        sources);
  }

  /** Returns the rule of exactly {@code pattern}, or a release at tick 0 if it has none. */
  Rule getOwnRule(WildcardPattern pattern) {
    for (Rule rule : rules) {
      if (rule.pattern.equals(pattern)) {
        return rule;
      }
    }
    return new Rule(pattern, 0, null);
  }

  /** Returns how {@code key} is served under {@link ShardMetadata#minimumTick}. */
  KeyVisibility findVisibility(String key, long minimumTick) {
    Rule rule = findRule(key);
    return rule == null
        ? new KeyVisibility(minimumTick, 0, null)
        : new KeyVisibility(Math.max(minimumTick, rule.tick), getTruncationTick(key), rule.reason);
  }

  /** Returns the patterns that are withheld or have a truncation. */
  List<WildcardPattern> listHidingPatterns() {
    return rules.stream().filter(rule -> rule.reason != null).map(Rule::pattern).toList();
  }

  /** Returns the tick below which the records of {@code key} are truncated, or 0. */
  long getTruncationTick(String key) {
    long tick = 0;
    for (int index = 0; index < truncations.size(); index++) {
      Rule rule = truncations.get(index);
      tick = rule.pattern.matches(key) ? Math.max(tick, rule.truncationTick) : tick;
    }
    return tick;
  }

  /** Returns whether any key of {@code keys} can have a truncated record. */
  boolean hasTruncation(WildcardPattern keys) {
    return truncations.stream().anyMatch(rule -> keys.overlaps(rule.pattern));
  }

  /**
   * Returns the latest tick of the rules that match {@code key}, with the reason of any withholding
   * among them.
   */
  private @Nullable Rule findRule(String key) {
    return rules.isEmpty() ? null : combineRules(pattern -> pattern.matches(key));
  }

  /** As {@link #findRule(String)}, for the rules that match any key of {@code keys}. */
  @Nullable Rule findRule(WildcardPattern keys) {
    return combineRules(keys::overlaps);
  }

  private @Nullable Rule combineRules(Predicate<WildcardPattern> filter) {
    Rule combined = null;
    for (int index = 0; index < rules.size(); index++) {
      Rule rule = rules.get(index);
      if (filter.test(rule.pattern)) {
        byte[] reason = rule.isWithholding() ? rule.reason : null;
        if (combined == null) {
          combined = rule.truncationTick == 0 ? rule : new Rule(rule.pattern, rule.tick, null, 0);
        } else {
          long tick = Math.max(combined.tick, rule.tick);
          combined =
              new Rule(rule.pattern, tick, combined.reason == null ? reason : combined.reason, 0);
        }
      }
    }
    return combined;
  }

  boolean isWithheld(String key) {
    Rule rule = findRule(key);
    return rule != null && rule.reason != null;
  }
}
