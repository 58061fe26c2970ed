# A purge missed tags that commas separated

Found by a model that tried other systems' bugs on Candor and wrote none of it.

**Symptom.** With `Surrogate-Key: a, b` on the page or the purge, the purge got 204 and the old page stayed.

**Cause.** Only spaces separated that field, so the tag was `a,`.

**Fix.** A comma separates tags in every field, so that each can name the tags of the others.

**Test.** `TagsTest`.

**Cost.** A tag with a comma counts as several, and is purged with each.
