# SIGHUP during the start ended the node

Found by a model that followed the manual as a newcomer and wrote none of the code.

**Symptom.** `systemctl reload` within 2 s of a start gave exit code 129.

**Cause.** The handler was installed after the JVM had started and parsed the settings.

**Fix.** The launcher ignores SIGHUP, and the node installs its handler before it first reads the settings, so an ignored signal loses no change. The JVM refuses to handle an ignored SIGHUP, so `ReloadSignal` first replaces that disposition through `signal(2)`.

**Test.** `PendingReloadIT.sighupDuringTheStartDoesNotEndTheEdge`.

**Cost.** One native call at the start. SIGHUP now also reloads under `nohup`.
