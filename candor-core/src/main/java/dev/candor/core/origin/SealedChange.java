package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;

/**
 * A change of a sealed tick.
 *
 * @param keyId the ID under which a delta announces the next change; after a delete, the absent ID
 */
public record SealedChange(Change change, int keyId, Version version) {
  ShardReader.StoredVersion toStoredVersion() {
    String contentType = change.body() == null ? "" : change.contentType();
    return new ShardReader.StoredVersion(
        keyId, new Value(version, contentType, change.body()), version.tick());
  }
}
