# A row of many large columns was a crash loop

**Found by** the project's documents, and reproduced by a model that tested its assumptions and wrote none of the code.

**How it showed.** 64 columns of 3 MB ended a 512 MiB origin at every start, also after the row's deletion, and 250 columns one of 2 GiB.

**Cause.** `ValueTruncator` limited each column, and not the row.

**Fix.** Each tuple has a `RowBudget` of 4 MiB, which no servable row reaches. A value beyond it is replaced by a marker that exceeds every limit. Values up to 4 KiB are free, so a key survives as the last column.
The filter reads the Relation messages, and counts only the columns that a mapping serves. It cannot tell a partition's mapping, so each list of `columns` has its own budget.
If a partition column is omitted, the row's identity is unknown, and its next change copies the table.

**Rejected.** Keeping the smallest values needs no names, but refuses a servable row beside many unlisted columns.

**Tests.** `PostgresCostIT.rowOfManyLargeColumnsRefusesOnlyItsKey`. `largeUnlistedColumnsRefuseNothing` guards the rejected design.

**Cost.** With `REPLICA IDENTITY FULL`, an UPDATE that shrinks a row of over 4 MiB may have to assign the large columns that it keeps, as with any other identity.

**Independent test.** A model that wrote none of the fix ran 40 transactions with random values of up to 3.2 MB in 12 columns, large enough to be streamed, on an origin with 256 MiB. The database had LATIN1, column names outside ASCII, partitions with different column orders, a list of `columns`, both replica identities, and copies in between. Each row equalled SQL, or was refused and had over 1 MiB.
