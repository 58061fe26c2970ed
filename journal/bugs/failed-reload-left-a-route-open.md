# A failed reload left a closed route open

Found by three models that tested access control, installation and overload, and wrote none of the code.

**Symptom.** A route that a valid file made private stayed public for ever, often with a Healthy status. The reload had failed because an HTTP thread was busy for 500 ms, `jwks_file` was empty or deleted, the same edit added `access.jwt`, or an edge checked the new routes against the tables of its start.

**Cause.** A reload was one attempt, its failure kept the permissive state, and only a metric showed it.

**Fix.** `SettingsReloader` keeps a reload pending and repeats it every second. Meanwhile a request must pass the old and the new routes, also if only another part of the file is invalid. An origin reports a `problem`; an edge reports a reserved access hash, which needs no new wire field. Two causes are gone: the JWT cache keeps all claims, so routes no longer load `jwks_file`, and an edge checks routes against the reloaded tables.

**Test.** `PendingReloadIT`, `SettingsReloaderTest`, `AccessControlTest.requestMustPassTheAppliedAndThePendingRoutes` and `RevocationTest.routeClosesWhileTheKeyFileIsMissing`.

**Cost.** While a reload is pending, a page that it restricts gets 503, and a key whose route it removes 403. Each retry at an overloaded node can stop its idle HTTP threads for 2 s. A verified JWT takes about 100 B more for each claim.

**Open.** Invalid YAML, or an invalid entry of `routes`, names no new state, so the old routes hold, with a Degraded status. So they do at a node that never gets the signal. From its own inputs, that node cannot tell "the operator closed a route and missed me" from "nothing changed"; and from its peers' hashes, not "I am behind" from "I am the first to open it". Obeying the stricter side would be safe in both, but needs the routes themselves on the mesh, and was not built. `PendingReloadIT.edgeWithoutASignalRefusesWhatItsNeighborHasClosed` shows it.

**Independent test.** A model that wrote none of the fix kept a reload pending at an origin and in a process with three edges. Keys, snapshots, cached pages and a collection with newly private members were refused, and watches, WebSockets and event streams ended. It found [two gaps](pending-reload-left-downloads-and-removed-pages.md).
