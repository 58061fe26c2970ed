# Four copies that waited for a writer kept every other table refused

**Found by** a model that tested the PostgreSQL connector and wrote none of it, by reading.

**How it showed.** One open transaction had written to four migrated tables. A fifth table, which it never touched, was refused until it ended.

**Cause.** Four copies may hold a connection, and each kept its permit while it waited.

**Fix.** A copy that has waited 0.5 s yields its permit if another needs it. It remembers the transactions that it waits for, so later ones cannot starve it.

**Tests.** `PostgresCopyIT.copiesThatWaitForAWriterDelayNoOtherTable`.

**Cost.** While over four copies are due, a waiting one reconnects about once a second.
