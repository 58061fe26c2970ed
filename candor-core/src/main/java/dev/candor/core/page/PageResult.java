package dev.candor.core.page;

import dev.candor.client.VersionVector;
import dev.candor.core.read.ReadResult;
import org.jspecify.annotations.Nullable;

/** The answer to a page read. */
public sealed interface PageResult {
  /**
   * A response that satisfies the read rule.
   *
   * @param page null for the unshared response that the read's renderer holds
   * @param versions the highest version per shard of the response's inputs, tags and path
   * @param isPathUnverified whether {@code versions} may lack the path's, whose shard was
   *     unreachable
   */
  record Served(
      @Nullable CachedPage page,
      VersionVector versions,
      ReadResult.Source source,
      boolean isPathUnverified)
      implements PageResult {
    public Served(@Nullable CachedPage page, VersionVector versions, ReadResult.Source source) {
      this(page, versions, source, false);
    }
  }

  record Refused(ReadResult.Refused refusal) implements PageResult {}

  record Failed(PageFailure failure) implements PageResult {}
}
