# A failed reload left a closed route open

Found by three models that tested access control, installation and overload, and wrote none of the code.

**Symptom.** A route that a valid file made private stayed public for ever, often with a Healthy status. The reload had failed because an HTTP thread was busy for 500 ms, `jwks_file` was empty or deleted, the same edit added `access.jwt`, or an edge checked the new routes against the tables of its start.

**Cause.** A reload was one attempt, its failure kept the permissive state, and only a metric showed it.

**Fix.** `SettingsReloader` keeps a reload pending and repeats it every second. Meanwhile a request must pass the old and the new routes, also if only another part of the file is invalid. An origin reports a `problem`; an edge reports a reserved access hash, which needs no new wire field. Two causes are gone: the JWT cache keeps all claims, so routes no longer load `jwks_file`, and an edge checks routes against the reloaded tables.

**Test.** `PendingReloadIT`, `SettingsReloaderTest`, `AccessControlTest.requestMustPassTheAppliedAndThePendingRoutes` and `RevocationTest.routeClosesWhileTheKeyFileIsMissing`.

**Cost.** While a reload is pending, a page that it restricts gets 503, and a key whose route it removes 403. Each retry at an overloaded node can stop its idle HTTP threads for 2 s. A verified JWT takes about 100 B more for each claim.

**Without new routes.** Invalid YAML, an invalid entry of `routes`, or a missed signal names no new state. Such a node now [learns the restrictions from others](missed-reload-left-a-route-open.md).

**Independent test.** A model that wrote none of the fix kept a reload pending at an origin and in a process with three edges. Keys, snapshots, cached pages and a collection with newly private members were refused, and watches, WebSockets and event streams ended. It found [two gaps](pending-reload-left-downloads-and-removed-pages.md).
