# `recordCommits` left a transaction open

Found by a model that tested the parts together and wrote none of the code.

**Symptom.** After `commit()` and `recordCommits`, the application's next unit of work read old rows under REPEATABLE READ, or lost its connection to `idle_in_transaction_session_timeout`.

**Cause.** Without auto-commit, the query for the shard began a transaction.

**Fix.** Outside a transaction, the query runs in auto-commit mode. The caller's own transaction stays open. JDBC has no getter for that state, so the client uses `setReadOnly`, which must fail inside a transaction.

**Test.** `RecordCommitsIT`.

**Cost.** None.
