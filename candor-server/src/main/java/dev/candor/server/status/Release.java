package dev.candor.server.status;

import java.util.Objects;

/** The release of this process. */
public final class Release {
  /** The version in the manifest of this class's jar. */
  public static final String NAME =
      Objects.requireNonNullElse(
          Release.class.getPackage().getImplementationVersion(), "unpackaged");

  private Release() {}
}
