# Page reads exhausted the heap

Found by a model that tested pages and wrote none of the code.

**Symptom.** An edge ran out of memory after 12,500 large requests for a stalled page that their clients had abandoned, and with 400 readers of distinct 1 MB pages.

**Cause.** Waiting reads were limited only in number, and stayed after their clients had gone. A finished body was no longer counted while its two copies awaited validation.

**Fix.** A waiting read counts its request, and the received part of an unshared body, until it ends. An owner counts other edges' queries. A follower ends with its client. A finished body keeps its reservation, in one copy.

**Test.** `PageMemoryIT` and `RenderSharingTest.followerEndsWhenItsClientHasGone`.

**Cost.** A small heap refuses before 16,384 waiting reads, and stores fewer pages of a burst.
