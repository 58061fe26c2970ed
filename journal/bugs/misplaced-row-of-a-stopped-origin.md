# A misplaced row is 404 while its database's origin is down

**Found by** a model that ran the manual's assumptions on real processes and wrote none of the code.

**How it showed.** An application sharded by another rule than Candor. With one origin stopped, its committed rows were 404 at the shard of their keys. The check of the empty tables had only warned.

**Cause.** Only the origin of a row's database reports a misplaced row.

**Change.** An empty table of several shards without a placement rule now fails `candor postgres check`. The manual gives the CHECK constraint that makes a misplaced INSERT fail. The origins' behavior is the same.

**What cannot be told apart.** A database and its origin are cut off. In one execution the application inserts a misplaced row there, and in the other it does not. The key's shard sees the same in both.
Refusing its absent keys would break the promise that each shard serves without the others. Requiring the constraint would refuse reference tables, and before PostgreSQL 18 every key that is placed by a hash.

**Tests.** `PostgresMisplacedRowsIT.emptyTableOfSeveralShardsFailsTheCheckWithoutAPlacementRule`, and for the remainder `misplacedRowOfAStoppedOriginIsNotReportedAsAbsent`.

**Cost.** A script that runs the check on such a table needs a rule.

**Later.** [Another origin now scans the database](misplaced-row-absent-during-an-outage.md) while it answers.
