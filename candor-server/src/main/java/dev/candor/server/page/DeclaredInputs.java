package dev.candor.server.page;

import dev.candor.client.Version;
import dev.candor.core.page.Dependency;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.page.SealedTicks;
import dev.candor.core.read.ReadRequest;
import dev.candor.server.edge.http.InputsHeader;
import dev.candor.server.http.CandorHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Converts the {@code Candor-Inputs} and the tags of an application's response to dependencies. */
final class DeclaredInputs {
  private DeclaredInputs() {}

  /**
   * Returns {@code kept}, and the other declared inputs. The fields of a 304 can show its inputs
   * beside the kept body, so {@code kept} counts as another snapshot.
   *
   * @param kept the dependencies of a page whose body a 304 has kept
   * @throws IllegalArgumentException if no snapshot of this cluster has such inputs
   */
  static List<Dependency> parse(HttpHeaders headers, List<Dependency> kept, PageServices services) {
    if (!headers.contains(CandorHeaders.INPUTS)) {
      return kept;
    }
    Map<String, Version> keptVersions = new HashMap<>();
    kept.forEach(dependency -> keptVersions.put(dependency.key(), dependency.version()));
    List<List<InputsHeader.Input>> snapshots =
        InputsHeader.parse(
            String.join(",", headers.getAll(CandorHeaders.INPUTS)),
            services.node().config().requireClusterId().toLong());
    if (snapshots.stream().mapToInt(List::size).sum() > ReadRequest.MAX_KEY_COUNT) {
      throw new IllegalArgumentException(
          "a page has at most " + ReadRequest.MAX_KEY_COUNT + " inputs");
    }
    long newTick =
        snapshots.stream()
            .flatMap(List::stream)
            .filter(input -> !input.version().equals(keptVersions.get(input.key())))
            .mapToLong(input -> input.version().tick())
            .max()
            .orElse(0);
    long keptTick =
        kept.stream()
            .filter(dependency -> !PurgeKeys.isPurgeKey(dependency.key()))
            .mapToLong(dependency -> dependency.version().tick())
            .max()
            .orElse(0);
    Set<Dependency> parsed = new LinkedHashSet<>();
    kept.forEach(dependency -> parsed.add(dependency.raiseJoinedTick(newTick)));
    for (List<InputsHeader.Input> snapshot : snapshots) {
      long joinedTick =
          snapshots.stream()
              .filter(other -> !other.equals(snapshot))
              .flatMap(List::stream)
              .mapToLong(input -> input.version().tick())
              .reduce(keptTick, Math::max);
      for (InputsHeader.Input input : snapshot) {
        if (input.version().shard() != services.topology().getShard(input.key())) {
          throw new IllegalArgumentException("no snapshot has the input " + input);
        }
        if (!input.version().equals(keptVersions.get(input.key()))) {
          parsed.add(new Dependency(input.key(), input.version(), input.afterTick(), joinedTick));
        }
      }
    }
    return List.copyOf(parsed);
  }

  /**
   * Returns {@code inputs}, and the path and tags of a render that began after {@code ticks},
   * unless a 304 has kept them.
   */
  static List<Dependency> addPurges(
      List<Dependency> inputs,
      String path,
      List<String> tags,
      SealedTicks ticks,
      PageServices services) {
    Set<String> inputKeys = inputs.stream().map(Dependency::key).collect(Collectors.toSet());
    Stream<Dependency> purges =
        Stream.concat(Stream.of(PurgeKeys.forPath(path)), tags.stream().map(PurgeKeys::forTag))
            .filter(key -> !inputKeys.contains(key))
            .flatMap(key -> ticks.createDependencies(key, inputs, services.topology()).stream());
    return Stream.concat(inputs.stream(), purges).toList();
  }

  /** Returns whether an input's past may hold a purge that the render has missed. */
  static boolean mayMissPurge(List<Dependency> dependencies) {
    return dependencies.stream()
        .anyMatch(
            dependency -> dependency.joinedTick() > 0 && PurgeKeys.isPurgeKey(dependency.key()));
  }
}
