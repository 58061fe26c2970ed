# A follower was ready with settings that could never lead

**Found by** a model that tested the PostgreSQL fixes and wrote none of them.

**How it showed.** With a template over an HTTP key, `/readyz` passed, so a rolling restart went on until no replica could lead.

**Cause.** Only a leader compared its settings with the stored keys.

**Fix.** A starting replica compares templates and placement rules once it is current, and every 3 s until they fit. It is not ready before.

**Test.** `PostgresStoreIT.followerWhoseTemplateMatchesAnHttpKeyIsNotReadyUntilTheKeyIsDeleted`.

**Cost.** A follower with changed settings is ready only after a scan of the affected prefixes.
