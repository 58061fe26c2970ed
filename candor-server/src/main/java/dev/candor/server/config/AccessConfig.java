package dev.candor.server.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The credentials that clients present. The files are reloaded when they change.
 *
 * @param writeTokenFile bearer tokens, one per line, for writes and purges; they also read every
 *     route. An origin that listens beyond loopback needs it
 * @param adminTokenFile bearer tokens, one per line, for the admin port's status and actions
 * @param allowAnonymous whether a missing token file or route admits requests; loopback only
 * @param jwt how the JWTs of {@code access: jwt} routes are verified
 */
public record AccessConfig(
    @Nullable Path writeTokenFile,
    @Nullable Path adminTokenFile,
    @Default("false") boolean allowAnonymous,
    @Nullable JwtConfig jwt) {}
