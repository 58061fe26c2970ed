# Lookups in a storm's deltas

**The problem.** An edge tests each fill against the deltas since the fill's tick. `a7aae265` kept a storm's key sets only as bytes, to spare the collector on packed hosts ([tick-cost.md](tick-cost.md)), and parsed a set for each use.
A holder tests every pushed or copied value, and in a storm those are many deltas behind the stream. Parsing took a third of its control thread, which delayed the values further, so each had more deltas to pass. The reference's storms refused 8 to 4,837 reads a run.

| Option | Verdict |
| --- | --- |
| Parse each set when it arrives, as before `a7aae265` | Eight retained objects a row at every edge |
| The same, only for shards whose slot the edge holds | A second rule, and other edges would still parse for each fill |
| Retain the parsed set in the frame | The relay's log shares the frame with another thread, and would hold heap that it has not counted |
| Parse a set at its first lookup, and retain it with its receipt (chosen) | An edge without lookups retains nothing more |

Rows beyond a gap were decoded for each lookup too, also small ones, and now follow the same rule. Not clearing a reused chunk's parsed sets is a wrong answer, and fails `RecentDeltasTest.reusedChunkAnswersFromItsNewKeySet`.
