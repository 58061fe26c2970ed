# A lost vote could elect a second leader in a group of five

**Found by** a model that tested quorums and wrote none of the code, from reading.

**How it showed.** It was not seen on running processes. A replica votes for a candidate, loses its disk and memory, and recovers from the three others, who have not heard of that term. It can then vote again in it, or confirm the old leader's entries,
while its first vote still counts.

**Cause.** Only the candidate knows of the vote, and the recovery need not reach it.

**Fix.** A vote carries the memory IDs that the voter has registered, and a candidate counts two votes only if they agree on both voters. The recovery registers a new ID with each replica that could cast the third vote.
Asking all four would also be safe, but no rebooted replica could then rejoin while another is down.

**Test.** `RecoveryGateTest.forgottenVoteDoesNotCountBesideALaterOne`.

**Cost.** 40 bytes in each vote. Two replicas that have not reached each other since one rebooted cannot elect a third together.
