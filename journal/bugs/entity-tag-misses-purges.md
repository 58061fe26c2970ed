# Entity tags missed purges, or were absent

Found by three models that tested the system and wrote none of it.

**Symptom.** A purged page that was large or slow got 304. A private or streamed page without the application's ETag had none, so a browser went back on another edge. It also did after the purge of a tagged page's path.

**Cause.** An unstored page's tag had neither the body's hash nor the versions of its purges, and was never created. No page showed its path's version.

**Fix.** A page with inputs or tags shows the exact version of its path, and an unstored one those of its tags. If they are unknown, its tag is unique. Without the application's tag it gets a weak one that never yields 304. The edge checks `If-Range` against the whole tag, so that downloads resume until a purge.

**Test.** In `PageInvalidationIT`: `purgeChangesTheEntityTagOfAPageThatIsNotStored` and the three tests after it.

**Cost.** The first read of such a page in a region fetches its path's version, together with its other dependencies.
