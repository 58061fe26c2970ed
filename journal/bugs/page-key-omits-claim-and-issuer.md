# One user got another's page after a change of claim

Found by a model that tested the whole stack and wrote none of it.

**Symptom.** After a reload changed `claim`, Bob got Alice's cached `/portfolio/`. The code showed the same for equal `sub` values of two issuers during a rollout.

**Cause.** The key named the claim of the exact route, not those of the routes that had authorized the path, and no issuer.

**Fix.** The principal lists each claim's name and value, and the key adds the issuer and audience.

**Test.** `AccessControlTest.principalNamesTheClaimOfTheRouteThatGovernsAReading` and `PageKeyTest`.

**Cost.** Longer keys for private pages.
