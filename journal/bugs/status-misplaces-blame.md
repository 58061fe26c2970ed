# Status blamed the wrong region, and lost names, sizes and times

Found by a model that used the admin page in a browser and wrote none of the code.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A cut-off region with the origins was healthy, and all others dead | A cut was recognized only if no origin answered | A reporter that reaches none of several regions calls its own cut off, and theirs unknown |
| A broken link was a dead region | Only direct requests were tried | A silent region is asked again through two others |
| The slowest edge was on top in 17 of 40 reports | The page sorted by bands of 100 ms | It sorts by the age |
| An edge without a lease showed "Lag 10 ms" | Lag compares its shards, which had all stopped | It is unknown then |
| A second incident kept the first one's time | A date was inherited for a minute, although the node may have recovered between rounds | It is inherited for 5 s, and only from a round that saw an answer or reported the silence |
| The fleet shrank in a cut | Only answers had a region's size | Gateways tell an origin, and other regions copy it |
| A dead origin lost its name and region | Only an earlier round knew them | Gateways keep the sender and the time of each origin's last clock sample or digest |
| The plot had no axis; a refresh cleared the selection | | Axes, a peak and tooltips. A part with selected text waits |
| A drained region was Failing | Departures went only to origins that had answered the control thread, and one origin without a departure outweighed all others. A seed's remembered region also counted | They go to every known origin, twice. One report suffices unless the region was heard later |
| `North` and `north` got no warning | | A finding |

The drained region also failed with two origins, not only with four or more.

**Options.** Relaying at the first retry, after 0.6 s, would make a helper dial every origin in each round with cold connections. An origin's recent message from the region would show that it lives, but not its state.
Updating the page's rows in place would still clear a selection when rows change their order.

**Test.** `StatusRoundTest`, `AdminPageIT` and `LargeClusterStatusIT`.

**Cost.** While a region is silent, a report takes 3.6 s, not 1.8. With the summaries of journal/status.md, the product gains 2,347 lines and loses 590.
