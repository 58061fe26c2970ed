# Mapping a table deleted acknowledged HTTP writes

**Found by** a model that tested the whole stack and wrote none of it.

**How it showed.** After `/accounts/{id}/{currency}` was mapped, the stored `/accounts/alice/preferences` answered 404 for good.

**Cause.** A copy deletes every stored key of its template that is no row, whoever wrote it.

**Fix.** A template that is new to the store and matches a key that the source did not write is a settings conflict.

**Tests.** `PostgresStoreIT.settingsThatWouldDeleteAStoredKeyOrMoveARowAreRefused`.

**Cost.** One scan of the template's prefix when it is added.
