package dev.candor.server.config;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.client.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;

/** Maps a normalized key to its shard, by the placement rule of the first route that matches it. */
public final class Placement implements ToIntFunction<String> {
  private record Rule(PathPattern path, ToIntFunction<String> function, String description) {}

  private final int shardCount;
  private final List<Rule> rules = new ArrayList<>();

  public Placement(int shardCount, List<RouteConfig> routes) {
    this.shardCount = shardCount;
    // A route without a rule matters only if it can shadow a later route that has one.
    int ruleCount = routes.size();
    while (ruleCount > 0 && routes.get(ruleCount - 1).placement() == null) {
      ruleCount--;
    }
    for (int i = 0; i < ruleCount; i++) {
      rules.add(compileRule(routes.get(i), "routes[" + i + "].placement"));
    }
  }

  @Override
  public int applyAsInt(String key) {
    for (int i = 0; i < rules.size(); i++) {
      if (rules.get(i).path().matches(key)) {
        return rules.get(i).function().applyAsInt(key);
      }
    }
    return hashToShard(key);
  }

  /**
   * Returns a hash of the shard count and the rules. Nodes whose hashes differ must not connect.
   */
  long computeFingerprint() {
    var stream = Hashing.komihash5_0().hashStream().putInt(shardCount);
    rules.forEach(
        rule ->
            stream
                .putString(rule.path().toString().replaceAll("\\{\\w+}", "*"))
                .putString(rule.description()));
    return stream.getAsLong();
  }

  private Rule compileRule(RouteConfig route, String setting) {
    PathPattern path = route.path();
    PlacementConfig placement = route.placement();
    if (placement == null) {
      return new Rule(path, this::hashToShard, "default");
    }
    if (placement.shard() != null) {
      int shard = placement.shard();
      ConfigException.requireRange(shard, 0, shardCount - 1L, setting + ".shard");
      return new Rule(path, _ -> shard, "shard " + shard);
    }
    String variable =
        placement.hash() != null ? placement.hash() : Objects.requireNonNull(placement.modulo());
    int index = path.findVariable(variable);
    ConfigException.require(
        index >= 0, setting, "path " + path + " has no segment {" + variable + "}");
    return placement.hash() != null
        ? new Rule(path, key -> hashToShard(PathPattern.getSegment(key, index)), "hash " + index)
        : new Rule(
            path, key -> computeModulo(PathPattern.getSegment(key, index)), "modulo " + index);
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
