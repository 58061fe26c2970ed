# No documented step restored a backup with a key that was moved later

**Found by** a model that tested storage and wrote none of it.

**How it showed.** A key was backed up, deleted, moved by a new rule, and written on its new shard. With the new rules the restored shard exited, and with the earlier ones the other shard did.

**Cause.** Both stores hold the key, and neither may drop it by itself.

**Fix.** [Identity](../../docs/identity.md#changing-a-placement) has the steps. The code is unchanged.

**Test.** `StoredSettingsTest.backupWithAKeyThatMovedLaterServesOnceThatIsDeleted` follows them.

**Cost.** Such a restore stops the other shards until the key is deleted, and can need `accept-loss` twice.
