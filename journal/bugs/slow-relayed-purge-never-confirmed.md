# A relayed purge that took over 900 ms was never confirmed

Suspected by a model that read the code, and reproduced by another in a unit test.

**Symptom.** An edge that reached a slow shard only through a relay repeated its purge for ever. Each attempt took effect, so nothing was stale, but its unsafe requests got 503 or 504.

**Cause.** The relay forgot an attempt after the retry interval, and dropped the later confirmation.

**Fix.** It remembers an attempt for the 5 s that a request waits, apart from the window of its own purges.

**Test.** `PurgeClientTest.relayPassesOnAConfirmationThatTakesLongerThanARetry`.

**Cost.** A relay holds up to 16,384 attempts for each shard.
