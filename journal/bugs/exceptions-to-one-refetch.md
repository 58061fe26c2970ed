# The exceptions to one refetch

The project's own documents recorded this limit. The arguments are a model's, and no fix was built. [one-refetch.md](../one-refetch.md) has the exceptions that were removed.

A region can be sent one version's body twice. Each case costs traffic, and causes no wrong answer.

| Exception | Why it stays |
| --- | --- |
| The owner crashed | It can crash just after receiving the body, before any other edge has it. The region must then fetch it again, or refuse the key until its next write, which breaks convergence. |
| The owner was silent for 8 s | Nothing tells a long pause from a crash, and reads must be served within 10 s. |
| The region is split | Each part must serve without the other, and only one has the body. |
| The answer was lost with its connection | The origin has sent the body, and no edge has it. Counting only received bodies would change the measurement, not the traffic. |
| The owner evicted the key | A region's memory is finite, so a large enough set of keys forces it. |

**Left to try.** After an eviction or a crash, an edge that is not asked today may still hold the version. Asking every edge of the region would make these two cases rarer, for a message to each edge. It cannot remove them.
