package dev.candor.server.config;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.client.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Maps a normalized key to its shard, by the placement rule of the first route that matches it. */
public final class Placement implements ToIntFunction<String> {
  private record Rule(PathPattern path, ToIntFunction<String> function, String description) {}

  private final int shardCount;
  private final List<Rule> rules;
  private final PatternIndex patterns;

  public Placement(int shardCount, List<RouteConfig> routes) {
    this.shardCount = shardCount;
    // A route without a rule matters only if it can shadow a later route that has one.
    int ruleCount = routes.size();
    while (ruleCount > 0 && routes.get(ruleCount - 1).placement() == null) {
      ruleCount--;
    }
    rules =
        IntStream.range(0, ruleCount)
            .mapToObj(index -> compileRule(routes.get(index), "routes[" + index + "].placement"))
            .toList();
    patterns = indexPatterns(rules);
  }

  private Placement(int shardCount, String text) {
    this.shardCount = shardCount;
    rules =
        text.lines()
            .map(line -> line.split(" ", 3))
            .map(
                fields ->
                    createRule(new PathPattern(fields[2]), fields[0], Integer.parseInt(fields[1])))
            .toList();
    patterns = indexPatterns(rules);
  }

  /** Returns the placement that {@link #formatRules} described. */
  public static Placement parseRules(int shardCount, String text) {
    return new Placement(shardCount, text);
  }

  private static PatternIndex indexPatterns(List<Rule> rules) {
    return new PatternIndex(rules.stream().map(Rule::path).toList());
  }

  /** Returns one line for each rule: its kind, its shard or segment index, and its pattern. */
  public String formatRules() {
    return rules.stream()
        .map(
            rule ->
                rule.description()
                    + " "
                    + rule.path().toString().replaceAll("\\{\\w+}", "*")
                    + "\n")
        .collect(Collectors.joining());
  }

  /** Returns prefixes that cover every key to which {@code other} may assign another shard. */
  public List<String> listChangedPrefixes(Placement other) {
    List<String> ownLines = new ArrayList<>(formatRules().lines().toList());
    List<String> changedLines = new ArrayList<>();
    // A key that matches only rules of a common subsequence has the same first match in both.
    int nextIndex = 0;
    for (String line : other.formatRules().lines().toList()) {
      int index = ownLines.lastIndexOf(line);
      if (index < nextIndex) {
        changedLines.add(line);
      } else {
        ownLines.remove(index);
        nextIndex = index;
      }
    }
    changedLines.addAll(ownLines);
    List<String> placedPrefixes =
        (formatRules() + other.formatRules())
            .lines()
            .filter(line -> !isDefaultRule(line))
            .map(Placement::getPrefix)
            .toList();
    return changedLines.stream()
        .map(Placement::getPrefix)
        .filter(
            prefix ->
                placedPrefixes.stream()
                    .anyMatch(placed -> placed.startsWith(prefix) || prefix.startsWith(placed)))
        .distinct()
        .toList();
  }

  private static boolean isDefaultRule(String line) {
    return line.startsWith("default ");
  }

  private static String getPrefix(String line) {
    return new PathPattern(line.split(" ", 3)[2]).getLiteralPrefix();
  }

  @Override
  public int applyAsInt(String key) {
    int index = patterns.findFirst(key);
    return index < 0 ? hashToShard(key) : rules.get(index).function().applyAsInt(key);
  }

  /** Returns a hash of the shard count and the rules. */
  long computeFingerprint() {
    return Hashing.komihash5_0().hashCharsToLong(shardCount + "\n" + formatRules());
  }

  private Rule compileRule(RouteConfig route, String setting) {
    PathPattern path = route.path();
    PlacementConfig placement = route.placement();
    if (placement == null) {
      return createRule(path, "default", 0);
    }
    if (placement.shard() != null) {
      int shard = placement.shard();
      ConfigException.requireRange(shard, 0, shardCount - 1L, setting + ".shard");
      return createRule(path, "shard", shard);
    }
    String variable =
        placement.hash() != null ? placement.hash() : Objects.requireNonNull(placement.modulo());
    int index = path.findVariable(variable);
    ConfigException.require(
        index >= 0, setting, "path " + path + " has no segment {" + variable + "}");
    return createRule(path, placement.hash() != null ? "hash" : "modulo", index);
  }

  private Rule createRule(PathPattern path, String kind, int argument) {
    ToIntFunction<String> function =
        switch (kind) {
          case "shard" -> _ -> argument;
          case "hash" -> key -> hashToShard(PathPattern.getSegment(key, argument));
          case "modulo" -> key -> computeModulo(PathPattern.getSegment(key, argument));
          default -> this::hashToShard;
        };
    return new Rule(path, function, kind + " " + argument);
  }

  /** Accepts numbers of any length. A segment that is not a decimal number is hashed. */
  private int computeModulo(String segment) {
    int remainder = 0;
    for (int i = 0; i < segment.length(); i++) {
      int digit = segment.charAt(i) - '0';
      if (digit < 0 || digit > 9) {
        return hashToShard(segment);
      }
      remainder = (remainder * 10 + digit) % shardCount;
    }
    return remainder;
  }

  private int hashToShard(String text) {
    return Keys.getShard(text, shardCount);
  }
}
