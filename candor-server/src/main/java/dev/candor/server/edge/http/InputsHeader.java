package dev.candor.server.edge.http;

import dev.candor.client.Keys;
import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The value of {@code Candor-Inputs}: a Structured Fields list (RFC 9651) of the keys that a
 * snapshot read, each with its version, as in {@code "/a";v="0:17:0", "/b";v="3:15:2"}. A
 * normalized key contains no quote or backslash, so nothing is escaped.
 */
public final class InputsHeader {
  private static final long MAX_INTEGER = 999_999_999_999_999L;
  private static final Pattern MEMBER =
      Pattern.compile(
          "\\G[ \\t]*\"([^\"]*)\"; *v=\"([^\"]*)\"(?:; *t=([0-9]{1,15}))?(?:; *n=([1-9][0-9]{0,2}))?(?:; *c=\"([0-9a-f]{16})\")?[ \\t]*(?:,|\\z)");

  /**
   * A normalized key and the version at which it was read.
   *
   * @param afterTick the parameter {@code t}: the snapshot's {@code Candor-After} on the key's
   *     shard, up to which the key has no later version; 0 without one
   */
  public record Input(String key, Version version, long afterTick) {
    static Input create(String key, Version version, VersionVector after) {
      Version required = after.getVersion(version.shard());
      return new Input(key, version, required == null ? 0 : Math.min(required.tick(), MAX_INTEGER));
    }
  }

  private InputsHeader() {}

  /**
   * Formats the inputs of one snapshot.
   *
   * @param marksSnapshot whether the first of several inputs gets their count as the parameter
   *     {@code n}, which shows that they are consistent with each other, and the last input gets
   *     {@code clusterId} as {@code c}
   */
  public static String format(List<Input> inputs, boolean marksSnapshot, long clusterId) {
    StringBuilder text = new StringBuilder();
    for (Input input : inputs) {
      boolean isFirst = text.isEmpty();
      text.append(isFirst ? "\"" : ", \"")
          .append(input.key())
          .append("\";v=\"")
          .append(input.version())
          .append('"');
      if (input.afterTick() != 0) {
        text.append(";t=").append(input.afterTick());
      }
      if (isFirst && marksSnapshot && inputs.size() > 1) {
        text.append(";n=").append(inputs.size());
      }
    }
    if (marksSnapshot && !inputs.isEmpty()) {
      text.append(";c=\"").append(HexFormat.of().toHexDigits(clusterId)).append('"');
    }
    return text.toString();
  }

  /**
   * Parses what {@link #format} returned, or several such values joined by commas, into snapshots.
   * An input that no {@code n} covers is a snapshot of its own.
   *
   * @throws IllegalArgumentException if {@code text} has another form, or names a cluster other
   *     than {@code clusterId}
   */
  public static List<List<Input>> parse(String text, long clusterId) {
    List<List<Input>> snapshots = new ArrayList<>();
    int remainingCount = 0;
    Matcher matcher = MEMBER.matcher(text);
    for (int offset = 0; offset < text.length(); offset = matcher.end()) {
      if (!matcher.find()) {
        throw new IllegalArgumentException(
            "Candor-Inputs has no \"KEY\";v=\"VERSION\" at index " + offset);
      }
      if (matcher.group(5) != null
          && HexFormat.fromHexDigitsToLong(matcher.group(5)) != clusterId) {
        throw new IllegalArgumentException("Candor-Inputs is from the cluster " + matcher.group(5));
      }
      long afterTick = matcher.group(3) == null ? 0 : Long.parseLong(matcher.group(3));
      if (remainingCount == 0 || matcher.group(4) != null) {
        snapshots.add(new ArrayList<>());
        remainingCount = matcher.group(4) == null ? 1 : Integer.parseInt(matcher.group(4));
      }
      remainingCount--;
      snapshots
          .getLast()
          .add(
              new Input(
                  Keys.normalize(matcher.group(1)), Version.parse(matcher.group(2)), afterTick));
    }
    return snapshots;
  }
}
