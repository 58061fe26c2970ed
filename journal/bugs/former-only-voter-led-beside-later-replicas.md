# A former only voter led beside the later replicas

**Symptom.** A single copy gained a second voter. Its host then rebooted onto a copy of its earlier disk, in a cluster without an edge or another shard. It served the old value for as long as the test ran, although the other replica could reach it.
The project's own documents recorded the limit; `FormerOnlyVoterTest` showed three forms of it.

**Cause.** An only voter asks nobody, and it ignored three kinds of evidence.

| Evidence | Why it was ignored | Now |
| --- | --- | --- |
| A later replica runs | A single copy has no replication port, and refuses the mesh handshake of an origin that it does not list. The others made offers only while they led, to one node a second | Each replica of a changed set makes an offer to the others every 200 ms, and to the removed ones in its settings. The set in a refused hello counts |
| A peer knows a later version | That mattered only together with a lost write. Without one, the old disk outranked the running shard | An only voter that is two versions behind refuses all requests |
| The settings list a later replica | A stored set overrides the settings | An only voter refuses all requests if they list an address that its set has never had |
| The disk has a learner | A learner counts in no majority | Without its host's memory, the voter needs each learner's set |

One version behind is not enough, because a learner can apply its promotion before the leader does. A new voter takes two versions, and the last row covers a disk from between them.

**No fix for the rest.** Take a host with one voter's disk and settings. In one run it reboots. In the other, the shard gains replicas, the host returns to that disk and those settings, and no node that knows more reaches it.
Its disk, memory and messages are the same in both, and it must serve in the first. The later replicas cannot prevent that either, since the copy was made before they existed.
Only an operator's confirmation after every reboot of a single copy would tell the runs apart, which gives up convergence.

This is the limit of [any single copy](rollback-without-a-witness.md), and no new one: in 0.6.0 a shard grew by a restore, and its former single copy could serve beside it in the same way.
The offers arrive within `origin.witness_wait` only if the path works then. A write that the old disk acknowledges before one arrives stays on that disk alone.

**Cost.** In a shard whose replicas have changed, each replica sends 5 offers a second to each other one, and gets an answer. A removed address is dialed until the settings drop it.
An only voter whose host reboots while its learner is down has no leader until that returns. One whose settings already list a replica that it has not added is refused at its next start, as a single copy was before.
About 130 lines were added to the product, and 10 removed.

**Test.** All three cases of `FormerOnlyVoterTest` got the old value before. On real processes with default settings, an old disk that started three times beside a running second voter answered all 258 writes with 503, from its first one.
