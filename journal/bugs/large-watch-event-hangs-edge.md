# One large update of a much-watched key hung the edge

Found by a model that tested the clients and wrote none of the code.

**Symptom.** With 1,000 watchers and a 1 MB value, an edge of 512 MiB answered nothing for two minutes.

**Cause.** The event was counted once, but Netty copied it whole into direct memory for each connection. At that limit, each further allocation blocked the event loop.

**Fix.** Events are written in slices of 64 KiB, like other bodies. Later events wait for the last slice.

**Test.** `ResponseBudgetTest.sharedChunkIsNotCopiedWholeForEachSlowReader`.

**Cost.** None.
