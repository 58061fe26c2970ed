# A snapshot of over 32 MiB aborted a mesh connection

**Found by** a model that tested fills and wrote none of them.

**Symptom.** The owner logged "the send buffer is full", and the snapshot was sometimes refused.

**Cause.** The read thread limited its unsent messages to 64, whatever their size.

**Fix.** It also limits their bytes, to 8 MiB for each link.

**Test.** `WorkerThreadTest.laneIsUnwritableBeforeItsUnsentMessagesExceedTheSendBuffer`.

**Cost.** None.
