# A paused owner served expired pages

Found by a model that tested pages and wrote none of the code.

**Symptom.** Pages with `max-age=2` were hits with `Age: 1` up to 10.8 s after their render.

**Cause.** The transit time was counted from the last heartbeat, which had waited in the same socket.

**Fix.** Queries and grants carry their sender's clock. An outcome returns it plus the time held, a lower bound of when it was sent. Counting from the grant would count the render twice. An owner that has restarted discards an outcome whose time lies in its future.

**Test.** `RenderSharingTest.pageAgesWhileItsOwnerIsPaused`.

**Cost.** 8 bytes in three messages.
