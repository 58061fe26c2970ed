# One error response disabled collapsing

Found by a model that tested pages and wrote none of the code.

**Symptom.** After one 503 for each edge, 90 reads caused 50 to 90 renders.

**Cause.** Any unshared response marked its page as personal for 10 s.

**Fix.** Statuses from 500, 408 and 429 leave no marker.

**Test.** `RenderSharingTest.readsShareARenderAfterAnErrorResponse`.

**Cost.** While errors last, a read can wait for one render before its own.
