# One edge's application failed the region's reads

Found by a model that tested pages and wrote none of the code.

**Symptom.** With an application on each host and one of them stalled, the healthy edges answered 504 after 60 s.

**Cause.** Followers of a shareable page waited without a limit, and took the leader's failure.

**Fix.** A follower from another edge renders after 5 s plus twice the previous render's time, or after the leader's failure.

**Test.** `RenderSharingTest.anotherEdgeRendersWhileTheLeadersApplicationStalls` and the test after it.

**Cost.** A page that has become that much slower, or whose application is down, is requested by several edges.
