# A route's rollout moved purges unnoticed

Found by two models that tested the system and wrote none of it.

**Symptom.** While a route was added before one with a placement, purges got 204 and the old page stayed a hit.

**Cause.** Nodes compared only some rules when they connected, but placed purges by all. Validation also took a withheld key's marker as proof that nothing had changed.

**Fix.** Purges are placed by exactly the rules that nodes compare. A page that depends on a marker is refused.

**Test.** `PurgePlacementTest`.

**Cost.** None.
