# A step of an edge's wall clock ended its memory of a database's step

**Found by** a model, by reading. A unit test shows the false proof. It was not run on real processes.

**Symptom.** A snapshot could show a commit with a [replication origin](replication-origin-inverts-commit-order.md) without an earlier commit of a lagging shard.

**Cause.** An edge ignores instants for 2 s after the report of a step, or of such a commit. A step of its own clock advances the lease clock by 7 s, which ended those 2 s at once.
A report that arrived after the jump counted from its stamp, which has no translation until the next clock sample.

The gap was narrow. A delta that renews the lease normally repeats the report, and a new leader dates all earlier commits by its first fence. But a late copy
of an earlier tick renews the lease without its times. The reported bounds then still showed the step, unless the other database's bounds were over 23 ms wide.

**Fix.** A report counts from its receipt, and no evidence ages during a pause or a jump.

**Tests.** `CommitCutTest.clockJumpDoesNotEndTheReportOfAStep` and `reportOfAStepEndsAfterAClockJumpAndIsNotRevivedByTheNext`.

**Cost.** Snapshots need the proof by stamps for one stream age longer after a step, and for up to 2 s after a pause that interrupted that period.
