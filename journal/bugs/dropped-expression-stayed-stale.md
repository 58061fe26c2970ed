# A recomputed column stayed stale after DROP EXPRESSION

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** On PostgreSQL 18 with the event triggers, SET EXPRESSION and then DROP EXPRESSION left the former values served for good.

**Cause.** The rewrite's message was judged by the catalog after both statements, where the column was no longer generated.

**Fix.** `UnconfirmedDdl` remembers whether any definition since the last confirmation had a generated column. After a reconnect it assumes so.

**Test.** `PostgresUnreportedChangesIT.recomputedColumnThatBecomesAnOrdinaryOneIsCopied`.

**Cost.** A changed default together with a rewrite causes a copy if the origin reconnects within the next fence.
