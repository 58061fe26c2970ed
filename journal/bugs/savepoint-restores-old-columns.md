# A rolled-back savepoint restored a table's old columns

**Found by** two models that wrote none of the code; one tried the bug reports of other systems.

**How it showed.** On PostgreSQL 17.4, values were served in the wrong columns, including an unlisted one.

**Cause.** The Relation message of a rolled-back subtransaction was installed at its commit, over a newer one.

**Fix.** A spooled description applies to its own transaction's rows, and replaces the session's only if it arrived later.

**Tests.** `WalReaderTest`.

**Cost.** None.
