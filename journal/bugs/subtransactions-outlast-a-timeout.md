# Millions of subtransactions ended the stream at their commit

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** A transaction with 3 million subtransactions was decoded for 100 s while its shard was refused, and then the stream began again before it.

**Cause.** One query asked for the status of all subtransactions, within the socket's timeout of 5 s.

**Fix.** Each query asks for 50,000. The same transaction was served about 145 s after its commit, most of which the server spent decoding.

**Test.** `TransactionSpoolTest`.

**Cost.** One round trip for each 50,000 subtransactions.
