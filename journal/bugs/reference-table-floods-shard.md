# A large reference table made a healthy shard refuse reads

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** With 1.2 million rows in every database, one origin's restart refused another shard for up to 12 s.

**Cause.** The scan wrote every foreign key to its shard's WAL, ahead of the fences.

**Fix.** The scan looks keys up in their own database, and sends only the missing ones, at most about 10,000 a second.

**Tests.** `PostgresShardsIT.scanDoesNotSendTheKeysOfAReferenceTable`.

**Cost.** One lookup for each foreign key, and a scan marks at most about 10,000 misplaced rows a second.
