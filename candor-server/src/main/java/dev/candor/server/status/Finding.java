package dev.candor.server.status;

import org.jspecify.annotations.Nullable;

/**
 * One thing that needs an operator's attention.
 *
 * @param sinceMillis the Unix time since which the subject has not answered, if that is known
 */
public record Finding(Health health, String text, @Nullable Long sinceMillis) {}
