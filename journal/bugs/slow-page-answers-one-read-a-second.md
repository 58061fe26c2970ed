# A slow page answered one read a second

Found by a model that tested pages and wrote none of the code.

**Symptom.** Of 100 reads of a page that takes 1.2 s, 71 had no answer after 30 s.

**Cause.** Overdue followers moved to a new flight every second, and a flight that ended woke only its leader.

**Fix.** A flight that ends takes back the followers that had waited for it, also for a failure. An overdue follower looks at the cache first.

**Test.** The first three tests of `RenderSharingTest`.

**Cost.** None.
