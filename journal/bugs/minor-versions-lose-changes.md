# Older minor versions of PostgreSQL lost changes

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** On 17.4, a table that was published during an open write stayed stale, and a renamed enum label returned.

**Cause.** The server decoded with an outdated catalog. The release notes of 14.18, 15.13, 16.9 and 17.5 name the fix: "Avoid data loss when DDL
operations that don't take a strong lock" affect replicated tables.

**Fix.** The check and the origin refuse earlier minor versions by name.

**Tests.** `ServerCheckTest`.

**Cost.** Those servers need a minor upgrade.
