# A watch moved its client's reads to another edge

Found by a model that read the client and wrote none of it.

**Symptom.** The first read 500 ms or more after `watchKeys` left a healthy edge for the next in the list, and the client stayed there, however distant that was.

**Cause.** Starting a watch marked the edge as owing an answer, and a watch reports none.

**Fix.** A watch starts at the preferred edge without that mark.

**Test.** `SessionTest.watchDoesNotMoveReadsToAnotherEdge`.

**Cost.** None.
