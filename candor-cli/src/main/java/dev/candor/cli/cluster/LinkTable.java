package dev.candor.cli.cluster;

import dev.candor.core.node.Address;
import dev.candor.server.transport.LinkRule;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The injected link faults of a local cluster. Nodes are identified by their mesh ports. */
public record LinkTable(
    Map<Integer, String> regions,
    long interRegionDelayNanos,
    Set<String> partitionedRegions,
    List<Link> links) {
  public static final String FILE_NAME = "links.json";

  /**
   * A rule for what {@code sources} send to {@code destinations}. The last matching one applies.
   */
  public record Link(
      Set<Integer> sources,
      Set<Integer> destinations,
      boolean cut,
      long delayNanos,
      long bitsPerSecond,
      double lossRatio) {}

  /** Returns the rules for what {@code source} sends. A link's delay adds to the regions' delay. */
  public Map<Address, LinkRule> computeRules(Address source) {
    String sourceRegion = regions.get(source.port());
    Map<Address, LinkRule> rules = new HashMap<>();
    regions.forEach(
        (port, region) -> {
          boolean remote = !region.equals(sourceRegion);
          boolean partitioned =
              remote
                  && (partitionedRegions.contains(region)
                      || partitionedRegions.contains(sourceRegion));
          Duration delay = Duration.ofNanos(remote ? interRegionDelayNanos : 0);
          LinkRule rule = new LinkRule(partitioned, delay, 0, 0);
          for (Link link : links) {
            if (link.sources().contains(source.port()) && link.destinations().contains(port)) {
              rule =
                  new LinkRule(
                      partitioned || link.cut(),
                      delay.plusNanos(link.delayNanos()),
                      link.bitsPerSecond(),
                      link.lossRatio());
            }
          }
          if (port != source.port() && !rule.equals(LinkRule.NONE)) {
            rules.put(new Address(source.host(), port), rule);
          }
        });
    return rules;
  }
}
