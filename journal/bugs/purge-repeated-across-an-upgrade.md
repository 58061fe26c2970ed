# A PURGE that is repeated across the upgrade from 0.2.0 gets 422

**Found by** a model that tested upgrades and wrote none of the code.

**How it showed.** A `PURGE` with an `Idempotency-Key` got 204 from version 0.2.0, and its repeat after the upgrade got 422 `idempotency_key_reused`. The purge stands, and the record expires after 2 minutes.

**Cause.** A path's purge now also deletes its order key, which changes its fingerprint.

**Open.** No fix was built. The earlier fingerprint would break the same repeat for the versions since then. A second attempt with only the path's key could, if the record
expires in between, purge without the order key, which trades a refusal for a wrong answer.

**Test.** Expected to fail: `UpgradedPurgeTest.purgeOfAnEarlierVersionCanBeRepeated`.
