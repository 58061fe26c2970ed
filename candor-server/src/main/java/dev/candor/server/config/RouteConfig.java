package dev.candor.server.config;

import dev.candor.core.fill.PushPolicy;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The handling of the keys that match {@code path}. The first matching route applies.
 *
 * @param upstream the application server that renders these paths; null for stored keys
 * @param access who may read them
 * @param claim with {@code access: jwt}, the claim that must equal the path's variable
 * @param variable which variable that is; needed only if the path has several
 * @param push when new values of these keys are sent to a region before it asks
 */
public record RouteConfig(
    PathPattern path,
    @Nullable URI upstream,
    Access access,
    @Default("sub") String claim,
    @Nullable String variable,
    @Nullable PlacementConfig placement,
    @Default("recent") PushPolicy push) {
  /** Who may read a route. */
  public enum Access {
    PUBLIC,
    JWT
  }

  public RouteConfig {
    if (variable != null) {
      ConfigException.require(access == Access.JWT, "variable", "needs access: jwt");
      ConfigException.require(
          path.findVariable(variable) >= 0, "variable", path + " has no {" + variable + "}");
    } else if (access == Access.JWT) {
      int variableCount = path.getVariables().size();
      ConfigException.require(
          variableCount <= 1, "variable", "must name one of " + path.getVariables());
      ConfigException.require(
          variableCount == 1 || upstream != null,
          "path",
          "needs a variable for the claim to match, as in /accounts/{id}/**");
    }
  }

  /** Returns the index of the segment that the claim must equal, or -1 if the path has none. */
  public int findOwnerSegment() {
    List<String> names = variable == null ? path.getVariables() : List.of(variable);
    return names.isEmpty() ? -1 : path.findVariable(names.getFirst());
  }
}
