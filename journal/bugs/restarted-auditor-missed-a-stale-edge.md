# A restarted auditor missed an edge that was already stale

**Found by** a model that tested [the auditor's groups](auditor-regrouped-a-stale-edge.md) and wrote none of them.

**How it showed.** An edge with a broken lease rule was cut off while the auditor was stopped. The next run only counted its refusals.

**Cause.** Such an edge shows only by a key that it has cached. Each run had new keys, because a write of the previous run may still take effect, and new groups.

**Fix.** All runs share one set of keys. The audit directory has the groups, the position in the rotation, and the last 64 writes, which are saved before they are sent. A new run gives those to the checker as writes of unknown outcome, so no check is weaker.

**Tests.** `AuditorIT.restartedAuditorCatchesAnEdgeThatWasAlreadyStale` was expected to fail. `CanaryKeysTest` has the groups and a late write.

**Cost.** Two replacements of a small file in each round. The first run after the upgrade, or with another `--sample`, still starts afresh. The four key sets of earlier runs stay in the store.

## Independent test

A model that wrote none of the fix killed the auditor six times at random moments on real processes, and restarted it on the same directory. Each run started, and the report had no violation. It did not repeat the case of the stale edge.
