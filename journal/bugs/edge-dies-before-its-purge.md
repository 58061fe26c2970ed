# An edge that dies between a POST and its purge loses the purge

Open. The project's own documents recorded this limit. The arguments are a model's, and no fix was built.

**Symptom.** The application processes an unsafe request, and its edge is killed, or is stopped while the purge's shard is unreachable. The client gets no answer or a 504, and the old page stays until it expires.

**Cause.** Edges have no disk, so only that edge's memory records the purge. A running edge [repeats it](dead-shard-drops-other-purges.md) without limit.

**No fix for tags and `Location`.** Only the response names them, and it died with the edge. The only safe substitute is to purge every page.

**Left to try.** Before it forwards, the edge could commit a record of the request at the path's shard. If no purge follows, the origin purges the path, or every page. The application may commit at any later time, so such pages must also stay uncached for at least `pages.response_timeout`. It costs a commit before every unsafe request, and a new kind of stored record.

**Avoiding it.** Pages with declared inputs are not affected. An application can also purge at an origin, and repeat that until it gets 204.

**Test.** `PurgeLossIT`, expected to fail.
