package dev.candor.server.access;

import dev.candor.server.config.PathPattern;
import dev.candor.server.config.PatternIndex;
import java.util.List;

/** Another node's {@link AccessRules}, indexed for lookups. Immutable. */
final class PeerTable {
  final AccessRules rules;
  final RouteTable routes;
  private final PatternIndex formerPages;
  private final PatternIndex formerKeys;

  PeerTable(AccessRules rules) {
    this.rules = rules;
    routes =
        new RouteTable(rules.routes().stream().map(AccessRules.Rule::toConfig).toList(), List.of());
    formerPages = indexFormerRoutes(rules, true);
    formerKeys = indexFormerRoutes(rules, false);
  }

  /** Returns whether a removed route with an upstream matched {@code path}. */
  boolean isFormerPage(String path) {
    return formerPages.findFirst(path) >= 0;
  }

  /** Returns whether a removed route without an upstream matched {@code key}. */
  boolean isFormerKey(String key) {
    return formerKeys.findFirst(key) >= 0;
  }

  private static PatternIndex indexFormerRoutes(AccessRules rules, boolean isProxied) {
    return new PatternIndex(
        rules.formerRoutes().stream()
            .filter(route -> route.isProxied() == isProxied)
            .map(route -> new PathPattern(route.path()))
            .toList());
  }
}
