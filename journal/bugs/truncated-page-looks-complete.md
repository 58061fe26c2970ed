# A truncated page looked complete over HTTP/1.0

Found by a model that tested the whole stack and wrote none of it.

**Symptom.** Behind nginx's defaults, a body that failed midway arrived as a complete 200.

**Cause.** Such a body ends with its connection, and the edge closed that in order.

**Fix.** Until the last chunk is written, `TruncationGuard` turns every close into a reset, without TLS's `close_notify`.

**Test.** `TruncationGuardTest`.

**Cost.** None.
