# A rolling restart lost most of a large cache

**Found by** a model that tested fills and wrote none of them.

**Symptom.** After two edges with 500 MB were restarted in turn, the origin sent over half of the unchanged bodies again.

**Cause.** A leaving owner copied 33 MB/s, and exited after 5 s.

**Fix.** It copies up to 130 MB/s, and the 5 s count from its last progress.

**Test.** `LongHandoverTest.leavingOwnerShowsProgressUntilItHasCopiedEverything` covers the progress. The timeout was checked only on real processes.

**Cost.** An edge without a ready standby takes 8 s or more for each GiB to stop, and at most 10 minutes. Killing it earlier costs only the refetches.
