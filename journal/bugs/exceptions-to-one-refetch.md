# The exceptions to one refetch

The project's own documents recorded this limit. A second model checked the arguments against the code, and no fix was built. [one-refetch.md](../one-refetch.md) has the exceptions that were removed.

A region can be sent one version's body twice. Each case costs traffic, and causes no wrong answer.

| Exception | Why it stays |
| --- | --- |
| The owner crashed | It can crash just after receiving the body, before any other edge has it. The region must then fetch it again, or refuse the key until its next write, which breaks convergence. |
| The owner was silent for 8 s | Its kernel shows that it has not crashed, but not whether it will resume, and reads must be served within 10 s. |
| The region is split | Each part must serve without the other, and only one has the body. A path that passes no TCP, or has taken longer than a lease for 8 s, also splits it. |
| The answer was lost with its connection | The origin has sent the body, and no edge has it. Counting only received bodies would change the measurement, not the traffic. |
| The owner evicted the key | A region's memory is finite, so a large enough set of keys forces it. |

The [shorter waits](../../docs/contributing/fills.md#owners) of 1 to 5 s are no further exceptions. Each needs evidence of a crash, a split or a lost connection.
A whole machine that pauses acknowledges nothing, so it counts as lost after as little as 1 s.

**Left to try.** After an eviction or a crash, an edge that is not asked today may still hold the version. Asking every edge of the region would make these two cases rarer, for a message to each edge. It cannot remove them.
