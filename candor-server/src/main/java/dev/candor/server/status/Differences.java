package dev.candor.server.status;

import static dev.candor.server.status.Phrases.formatCount;
import static dev.candor.server.status.Phrases.formatList;

import dev.candor.core.status.Configuration;
import dev.candor.core.status.EdgeSummary.Variant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the nodes that disagree on their release, their settings or the spelling of a region. */
final class Differences {
  /** A difference, as a part of the summary and as a finding. */
  record Difference(String warning, String text) {}

  private record Group(String value, int nodeCount, List<String> names) {
    Group add(Group other) {
      return new Group(
          value,
          nodeCount + other.nodeCount,
          Stream.concat(names.stream(), other.names.stream()).toList());
    }
  }

  private final List<Difference> differences = new ArrayList<>();

  private Differences() {}

  static List<Difference> findDifferences(List<RegionTotals> regions, List<NodeSummary> answers) {
    Differences result = new Differences();
    List<Variant> variants =
        regions.stream().flatMap(region -> region.summary.variants().stream()).toList();
    result.compareGroups(
        "releases",
        "node",
        Stream.concat(
            variants.stream().map(variant -> createGroup(variant, Configuration::release)),
            answers.stream()
                .filter(answer -> answer.tree() == null)
                .map(answer -> new Group(answer.release(), 1, List.of(answer.name())))));
    result.compareHashes("routes", variants, Configuration::routesHash);
    result.compareOrigins(answers);
    Map<Boolean, List<Variant>> byFailure =
        variants.stream()
            .collect(
                Collectors.partitioningBy(
                    variant ->
                        variant.configuration().accessHash() == Configuration.UNAPPLIED_HASH));
    result.reportUnapplied(byFailure.getOrDefault(true, List.of()));
    result.compareHashes(
        "access settings", byFailure.getOrDefault(false, List.of()), Configuration::accessHash);
    if (result.differences.stream().noneMatch(found -> found.warning.endsWith("routes"))) {
      for (RegionTotals region : regions) {
        result.compareHashes(
            "upstreams in " + region.name, region.summary.variants(), Configuration::upstreamsHash);
      }
    }
    result.compareSpellings(
        Stream.concat(
            regions.stream().map(region -> region.name),
            answers.stream().map(NodeSummary::region)));
    return result.differences;
  }

  /** A change of a collection stays pending while a shard's replicas have other routes. */
  private void compareOrigins(List<NodeSummary> answers) {
    Map<String, List<Group>> groupsByRelease = new TreeMap<>();
    for (NodeSummary answer : answers) {
      String hash = answer.routesHash();
      if (hash != null) {
        groupsByRelease
            .computeIfAbsent(answer.release(), _ -> new ArrayList<>())
            .add(new Group(hash, 1, List.of(answer.name())));
      }
    }
    groupsByRelease.values().forEach(groups -> compareGroups("routes", "origin", groups.stream()));
  }

  private void reportUnapplied(List<Variant> variants) {
    variants.stream()
        .map(variant -> createGroup(variant, _ -> ""))
        .reduce(Group::add)
        .ifPresent(
            group ->
                differences.add(
                    new Difference(
                        "unapplied settings",
                        "Changed settings or credentials are not applied at %s (%s). The log and /status there name the cause"
                            .formatted(
                                formatCount(group.nodeCount, "edge"),
                                formatList(group.names, group.nodeCount)))));
  }

  /** Hashes compare only within a release, since a later one may have more settings. */
  private void compareHashes(
      String subject, List<Variant> variants, ToIntFunction<Configuration> hash) {
    variants.stream()
        .collect(
            Collectors.groupingBy(
                variant -> variant.configuration().release(), TreeMap::new, Collectors.toList()))
        .values()
        .forEach(
            ofRelease ->
                compareGroups(
                    subject,
                    "edge",
                    ofRelease.stream()
                        .map(
                            variant ->
                                createGroup(
                                    variant,
                                    value -> Configuration.formatHash(hash.applyAsInt(value))))));
  }

  private void compareGroups(String subject, String noun, Stream<Group> parts) {
    List<String> groups =
        parts
            .collect(Collectors.toMap(Group::value, group -> group, Group::add, TreeMap::new))
            .values()
            .stream()
            .sorted(Comparator.comparingInt(Group::nodeCount))
            .map(
                group ->
                    "%s at %s (%s)"
                        .formatted(
                            group.value,
                            formatCount(group.nodeCount, noun),
                            formatList(group.names, group.nodeCount)))
            .toList();
    if (groups.size() > 1) {
      differences.add(
          new Difference(
              "differing " + subject,
              "The %s differ: %s".formatted(subject, formatList("", groups))));
    }
  }

  private void compareSpellings(Stream<String> regionNames) {
    Map<String, List<String>> spellings =
        regionNames
            .distinct()
            .sorted()
            .collect(
                Collectors.groupingBy(
                    name -> name.toLowerCase(Locale.ROOT), TreeMap::new, Collectors.toList()));
    for (List<String> names : spellings.values()) {
      if (names.size() > 1) {
        String subject = "regions " + String.join(" and ", names);
        differences.add(
            new Difference(
                subject + " differ only in case",
                "The names of %s differ only in case, but they are separate regions. Give their nodes one spelling of the setting region"
                    .formatted(subject)));
      }
    }
  }

  private static Group createGroup(Variant variant, Function<Configuration, String> value) {
    return new Group(value.apply(variant.configuration()), variant.edgeCount(), variant.names());
  }
}
