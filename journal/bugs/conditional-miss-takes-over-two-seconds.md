# A conditional miss took over 2 s

**Found by** a model that tested the edge and wrote none of it.

**Symptom.** A miss whose `If-None-Match` named a tick that the shard had not reached was answered after 2.1 s.

**Cause.** The second read, which waits for that tick, had a timeout of its own.

**Fix.** It gets what the first read has left.

**Test.** `ReadTimeoutTest`.

**Cost.** None.
