# A session's watch showed values below the session's own write

Found by a model that tested predictions from the code and wrote none of it.

**Symptom.** A session wrote 1, 2, 3 and so on to a key that it watched 100 ms from the origin. 26 to 29 of about 30 snapshots arrived after a higher value had been acknowledged, in both clients.

**Cause.** `Candor-After` is sent only when a stream opens.

**Fix.** The session tells each of its watches the versions at which it reads or writes that watch's keys, and the members of its collections. The watch skips a snapshot below one of those, at the moment of delivery, and reports stale if the one before expires meanwhile. A version counts for 1 s, after which every fresh snapshot includes it. An event now names a collection's content type, so that a write below a plain key skips nothing.

| Option | Why not |
| --- | --- |
| Reconnect after each call of the session | A whole snapshot for each write. |
| Wait for a heartbeat from after the session's last call | A session that reads any key ten times a second would never get a snapshot. |
| Compare with the session's version of the shard | An unchanged key stays below that. |

**Test.** `WatchTest.snapshotBelowAVersionOfTheSessionIsSkipped`, and four cases in `watch.test.ts`.

**Limit.** Versions that the session learns without their keys, through `addVersions`, `recordCommits` or the past of another key, reach an open watch only through its 1 s bound.

**Cost.** A session that writes a watched key faster than its edge learns of it gets no snapshot until it pauses.

## Independent test

The tester is a model that wrote none of the change, and used real processes. With keys that change 50 times a second, a TypeScript watch never turned stale or went backward beside its session's reads of a watched key, of an absent one, or a second watch.

**Found and fixed.** Only writes of a member counted for its collection. After a read of a member, 9 of 426 snapshots of the collection had an older one; now 0 of 462. Both clients now count the read of a present member, if the body lists stored keys or is empty. Tests: `WatchTest.collectionBelowAMemberThatTheSessionHasReadIsSkipped` and `watch.test.ts`.

**An absent member.** An unchanged collection stays below the version of an absent key, so counting that read would keep a right watch stale. Both clients now keep each absent member's version for 1 s, and skip an older collection only if its body lists that key. Tests: `WatchTest.onlyAnOlderCollectionThatListsAKeyWhichWasReadAsAbsentIsSkipped`, and the former expected failure in `watch.test.ts`. It costs one scan of such a body.

**Still open.** A collection of rows can stay below one of its rows, through `limit` or `columns`, and its body names no keys. Counting those reads would keep a right watch stale for as long as they go on. A read of a collection does not count for a watch of its member.

**Independent test of absent members.** A model that wrote none of the change read the Java client's part, and found no fault. On real processes it ran only a watch of the session's own writes, which held in both clients.
