# A `CDN-Cache-Control` without a lifetime hid `max-age`

Found by a model that compared the documents with the code, and shown in a unit test.

**Symptom.** A tagged page with `Cache-Control: max-age=1` or `no-cache` was kept for an hour if it also had `CDN-Cache-Control: stale-if-error=9`.

**Cause.** Any valid targeted field replaced the others, so the page seemed to name no lifetime and got the default of its tags or inputs.

**Fix.** That default is then limited by the other fields.

**Test.** `StoragePolicyTest.lifetimeFollowsTheResponse`.

**Cost.** None.
