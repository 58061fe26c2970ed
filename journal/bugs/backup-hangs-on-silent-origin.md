# `store backup` hung when its origin went silent

Found by a model that tested other systems' reported bugs and wrote none of the code.

**Symptom.** With a paused origin, `store backup --timeout 2s` still ran after 90 s.

**Cause.** `backup` and `accept-loss` had only a connect timeout.

**Fix.** Within each `--timeout`, the download must grow. Before its first byte, which can follow a long compaction, the origin must answer a health check instead. SIGTERM removes the partial file.

**Test.** `SilentOriginIT`.

**Cost.** None.
