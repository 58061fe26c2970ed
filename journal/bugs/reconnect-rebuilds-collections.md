# A reconnect during a copy rebuilt unchanged collections

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** A table of 1 million rows was served again after its copy, and its collection 12 s later.

**Cause.** A session began with unordered definitions for each withheld table. That dropped the stored index, built one without an order, and dropped that at the release.

**Fix.** `TableCollections.defineWithheld` keeps a stored definition that matches the settings apart from its order. The release replaces it only if the order has changed.

**Tests.** `PostgresCostIT.sessionThatStartsWithACopyKeepsTheIndex`.

**Independent test.** A model that wrote none of the fix changed a sort column from `int` to `text` and back, and killed the leader before the table's release, three times. The collections then had the order of SQL.
