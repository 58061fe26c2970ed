# A leader that alone was cut from PostgreSQL kept its shard

**Found by** a model that tested every promise under network faults and wrote none of the code.

**How it showed.** Every edge answered 503 `postgres_unavailable` for as long as the cut lasted, although both followers reached the database.

**Cause.** A replica's [fitness](leader-that-could-not-serve.md) did not depend on the database.

**Fix.** A replica that no primary has answered for 3 s counts as reached by no region. All replicas measure that in the same way, so a database that is down moves
no leadership. A URL with several hosts is polled already; for one host, each replica keeps a connection.

**Open.** A leader that is cut only from a listed standby keeps its shard, also if that standby was promoted beside a running primary. Requiring an answer of each known standby
ended the outage in a trial, but came too late to be tested independently.

**Test.** `PostgresHandoverIT.leaderThatAloneCannotReachTheDatabaseHandsOver`; expected to fail: `leaderThatAloneCannotReachAListedStandbyHandsOver`.

**Cost.** One connection for each replica, with two empty queries a second. A leader whose older connection still answers
while new ones are rejected keeps the leadership.
