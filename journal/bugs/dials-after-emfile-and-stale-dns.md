# Two faults of a mesh link's recovery

**Found by** a model that read the transport and wrote none of it. Neither was seen in a running cluster.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| A dial without a free file descriptor changed the link's state on another thread | Netty reports a socket that it could not create on its global executor | The listener passes the failure to the mesh thread | `DialerTest` |
| A session accepted during a stale DNS answer kept sending to the old address | The peer's pings still arrived, so the session never counted as silent | A session whose own pings are unanswered resolves its peer again | `UnresolvedNameIT.sessionAcceptedDuringAStaleAnswerResolvesItsPeerAgain` |

**Cost.** While UDP is blocked, a link looks its name up every second.
