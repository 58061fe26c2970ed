# Two Vary lists rendered every read

Found by a model that tested pages and wrote none of the code.

**Symptom.** 40 alternating reads of 2 unchanged variants caused 40 renders.

**Cause.** A URL kept only its last `Vary` list.

**Fix.** It keeps 8, and a request gets the latest page that it selects.

**Test.** `RenderSharingTest.pagesWithDifferentVaryListsStayHits` and the test after it.

**Cost.** One lookup for each list of a URL.
