# A written batch was answered with 503

Found by a model that tested replication and wrote none of the code.

**Symptom.** While uploads filled the buffer limit, a 504 `partial_batch` of over 8 KiB became 503 `overloaded`, which promises that nothing was written.

**Cause.** `HttpExchange.respond` replaced any large response at the limit.

**Fix.** It replaces only the responses to GET and HEAD. Others are counted beyond the limit, which then refuses further bodies before they take effect.

**Test.** `ResponseBudgetTest.responseAboveTheLimitIsReplacedOnlyForARead`.

**Cost.** The responses of admitted writes can exceed the limit.
