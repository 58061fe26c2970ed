# Each successor waited 8 s for the same paused owner

**Found by** a model that tested the system at its limits and wrote none of it.

**Symptom.** While the hosts of a shard's three holders were paused, the region could not read it for 11.5 to 15.5 s.

**Cause.** No candidate reported, so the next owner came only when membership had removed those hosts, after 6 to 7 s. It then began its own 8 s for the former owner, and so did each later one.

**Fix.** The grant marks each former owner whose report has been overdue for 8 s. A successor gives up on a marked one that has also left its pings unanswered for 1 s.
The mark is an ignorable field, so earlier releases keep their own timer. A new leader counts from its start.

Dropping such an edge from the grant would have needed no field. But one that is cut only from the leader still hands its values over, and they would have been sent again.

**Tests.** In `TakeoverTest`: `successorsCountAFormerOwnersPauseFromItsStart`, and `formerOwnerThatOnlyTheLeaderCannotHearIsStillAwaited` as its control.

**Cost.** Three bytes in those grants. An edge that has been cut from the leader for 8 s, and then pauses for 1 s during its handover, now counts as silent for 8 s, so its bodies can be sent again.

**On real processes.** On 5 cores of a busy 32-core machine, reads failed until 11.5 s into the pause with 0.10.0 (one run), and now until the seventh second (two runs).

## Independent test

A model that wrote none of the fix paused three successive owners for 6 s each, during a bulk write. No sampled body was sent twice, so none was given up early. Edges of 0.10.0 served under a new leader, with owners paused for 9 s. Three holders were not paused at once.
