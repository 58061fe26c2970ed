# Versions of purged tags

Each purged tag had a record and a key ID for ever: 3,900 new tags a second exhaust the IDs in a week. A tag that was never purged shared the version
of 1 in 262,144 absent keys, so 1,950 unrelated deletes a second re-rendered a page of 20 tags every 6 s.

The figures below are computed for one shard, not measured.

| option | space | false re-renders of a page with 20 tags |
| --- | --- | --- |
| Purge by deleting, as paths did | bounded | every 2.2 s at those two rates together: worse than before |
| The same in 65,536 IDs of their own | bounded | none from deletes, but every 0.8 s at 3,900 purges a second |
| Records that expire into a shared slot | grows with the rate | none, but a tag changes its key ID without changing its version, which every cache would have to handle |
| **Own IDs, each with its last 16 purges and the newest version dropped** | 14 MB | none, unless the page goes unread for 16 purges of one ID: 270 s at that rate |

A version may be too new without harm. Dropping the oldest purge raises the other tags to an old tick, and a page is superseded only by a tick above
the one through which it was last confirmed. A colliding purge still costs a revalidation without a body, and that is what confirms the page.

Absent keys gave up a quarter of their IDs, so a cached 404 is revalidated a third more often. Their versions keep all 262,144 slots, so stored data keeps its meaning.
