# An upstream's prefix bypassed a JWT route

Found by a model that tested pages and wrote none of the code.

**Symptom.** With `upstream: http://host/app`, `/..%2Fapp/accounts/bob/portfolio` returned Bob's page from nginx, and `/..%2Finternal/keys` a file outside the prefix.

**Cause.** Readings dropped a `..` above the root, and the prefix was added afterwards.

**Fix.** A reading that leaves the prefix gets 400. An earlier `jwt` route also covers its pages where a later route reaches them through another prefix of the same server. A second model found that this compared raw text; it now compares decoded segments, [whatever the host](two-names-of-one-application.md).

**Test.** `AccessControlTest.refusesAReadingThatLeavesTheUpstreamsPrefix`, `privateRouteCoversItsPagesUnderAnotherPrefixOfTheServer` and `privateRouteCoversEverySpellingOfItsServerAndPrefix`.

**Cost.** None.
