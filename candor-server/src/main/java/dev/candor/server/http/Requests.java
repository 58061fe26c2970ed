package dev.candor.server.http;

import dev.candor.client.InvalidKeyException;
import dev.candor.client.Keys;
import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses what origins and edges both take from a request. Errors are {@link ProblemException}s. */
public final class Requests {
  private Requests() {}

  /** Returns the normalized key that {@code path} names; a reserved path is an error. */
  public static String parseKey(String path) {
    try {
      return Keys.normalize(path);
    } catch (InvalidKeyException e) {
      throw createKeyProblem(e);
    }
  }

  /** Returns the normalized path, which may be under {@code /_candor/}. */
  public static String parsePath(String path) {
    try {
      return Keys.normalizePath(path);
    } catch (InvalidKeyException e) {
      throw createKeyProblem(e);
    }
  }

  /** As {@link #parsePath}, for a path that need not be a key and so may have any length. */
  public static String parseUrlPath(String path) {
    try {
      return Keys.normalizeUrlPath(path);
    } catch (InvalidKeyException e) {
      throw createKeyProblem(e);
    }
  }

  public static boolean isRead(HttpMethod method) {
    return method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD);
  }

  /** Returns the highest version of each shard that the {@code Candor-After} fields name. */
  public static List<Version> parseAfter(HttpHeaders headers, int shardCount) {
    return parseAfter(String.join(",", headers.getAll(CandorHeaders.AFTER)), shardCount);
  }

  /** Parses the value of {@code Candor-After}, which is null if the request has none. */
  public static List<Version> parseAfter(@Nullable String value, int shardCount) {
    if (value == null || value.isEmpty()) {
      return List.of();
    }
    try {
      // A later version covers an earlier one only if that is not lost, so none is dropped.
      List<Version> versions = new ArrayList<>();
      for (String element : value.split(",", -1)) {
        versions.addAll(VersionVector.parse(element, shardCount).versions());
      }
      return versions;
    } catch (IllegalArgumentException e) {
      throw Problem.createBadRequest("malformed_version", "Candor-After: " + e.getMessage())
          .toException();
    }
  }

  private static ProblemException createKeyProblem(InvalidKeyException cause) {
    String detail = String.valueOf(cause.getMessage());
    return cause.isTooLong()
        ? new Problem(HttpResponseStatus.REQUEST_URI_TOO_LONG, "key_too_long", detail).toException()
        : Problem.createBadRequest("malformed_key", detail).toException();
  }
}
