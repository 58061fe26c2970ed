# The JVM's own output blocked on an unread pipe

**Found by** the fix of [a full stderr pipe](blocked-stderr-stopped-node.md), which left it.

**How it showed.** With a full pipe, an edge answered nothing after SIGQUIT, and did not exit after SIGSEGV.

**Cause.** The JVM writes a thread dump to descriptor 2 at a safepoint, and a crash report to descriptor 1.

**Fix.** A node makes both non-blocking if they are pipes or sockets. It reopens a pipe through `/proc`, so that other processes keep their mode. Java's own writes wait in `poll`, so they lose nothing more than before.

**What failed.** The JVM's log thread may have blocked before `main`, and a dump waits for it. A signal now restarts its write.

**Rejected.** `-XX:LogFile` takes the reason for an exit out of the log. A `cat` between the JVM and the reader dies with its container, before it has passed that reason on. A `FileChannel` closes its descriptor when a writer is interrupted.

**Tests.** In `BlockedOutputIT`, `edgeServesAfterAThreadDumpThatNothingReads` and `crashedEdgeExitsWhileNothingReadsItsReport`. A script also ran both cases with a socket.

**Cost.** A slow reader gets a part of a long thread dump. A socket's mode also changes for other processes that share it.

**What remains.** A stopped terminal still blocks, and so does any output on another system than Linux. With `-Xlog:class+load` into an unread socket, the node did not start.
