# The status hid a cut-off region and misstated incidents

Found by a model that tested the admin page and the operator's tools and wrote none of the code.

**Symptom.**

1. A cut-off region vanished if it had the origins, or if they restarted.
2. A region whose edges had all just started was healthy while it refused every read.
3. A leader that only the asking node could not reach was "no leader".
4. "Since" could be the time of the last look, up to a minute early.
5. An explanation had no time, and a report from before a pause appeared as new.
6. The plot did not name its square-root scale.
7. A leader that refused every write on a full disk was only "Degraded".

**Cause.** Only origins remembered regions, in memory. The other verdicts ignored facts that the report had or could have had.

**Fix.**

1. The first two members of each region copy an origin's list of regions every 5 s (`RegionMemory`).
2. A starting edge is excused only if another edge of its region has started.
3. A silent leader whose shard has a live lease at some edge is "Degraded".
4. Only an answer from the last 5 s dates a silence.
5. Explanations are dated, and the page drops a report that spans a silence of its node.
6. The legend names the scale.
7. Origins report `refuses_writes`, which at a leader is "Failing".

**Test.** `StatusRoundTest` and `AdminPageIT.datesAnExplanationAndDropsAReportFromBeforeASilence`.

**Cost.** The first origin answers two status requests per region every 5 s. A region that is cut off within 10 s of its start may not be remembered.
