# A GET with a body got 304 after a purge

Suspected by a model that tested pages and wrote none of the code.

**Symptom.** The answer to a GET with a body had tags and the application's own `ETag`. After a purge, the application confirmed that tag with 304.

**Cause.** Only rendered pages had their `ETag` [tied to their purges](entity-tag-misses-purges.md). Requests that are passed through did not.

**Fix.** Such a response with inputs or tags gets a random suffix on its tag. `If-Match` still works, since the edge removes suffixes there.
An unquoted tag takes no suffix, as a model that tested this fix showed, and is removed, also from an unstored page.

**Test.** `PageInvalidationIT.readWithABodyIsNotConfirmedAfterAPurge`.

**Cost.** Those responses never yield 304.
