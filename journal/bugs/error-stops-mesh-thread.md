# After an Error, a node ran on without serving

**Found by** a model that tested predictions from a study of the code, and wrote none of it.

**How it showed.** With 24 MiB of direct memory and some hundred stalled downloads, an origin served its edges no more, long after the clients had left. It did not exit, and could pass `/healthz`.

**Cause.** `-XX:+ExitOnOutOfMemoryError` does not cover direct memory. The error left a poll or flush of `MachineDriver` half done, and Netty only logged it.

**Fix.** `FatalErrors` halts a node process with code 70 when a thread ends with an `Error`. The mesh threads report theirs from messages, tasks, polls and flushes, where Netty or a future would swallow them.
An error on an HTTP connection still ends no process, since clients could otherwise stop a node that recovers by itself.

**Test.** `FatalErrorTest`.

**Cost.** A restart, also where the interrupted step would have done no harm. Stalled connections may still take all direct memory, and errors inside the futures of other executors are not reported.

## Independent test

A model that wrote none of the fix looked for input that now halts a node, and found none. It sent about 2,900 requests with repetitive paths of up to 16,000 characters, request fields of 30 KB, an application's fields of 60 KB, and JSON nested 200,000 deep.
It also read collections of deeply nested values and PostgreSQL rows, and let 3,000 reads wait for one page. It did not exhaust direct memory.
