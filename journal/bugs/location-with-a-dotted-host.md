# A `Location` in another spelling of the request's host was not purged

Found by two models that tested pages and wrote none of the code.

**Symptom.** A POST to `shop.example` was answered with `Location: https://shop.example./cart`, or the reverse. The old cart stayed until it expired.

**Cause.** The two hosts were compared as text, apart from case and port.

**Fix.** Both are normalized first: a final dot, percent-encoding, internationalized names and the forms of an IPv6 address.
A host that cannot be normalized is compared as text. A model that tested this fix showed that a label of over 1,000 non-ASCII characters threw instead, which dropped the response's purges.
The other comparisons of hosts stay exact, because a mismatch there is safe. In a cache key it costs a render, and a purge covers all hosts. In the checks of local senders, origins and certificates it is a refusal, and `name.` must not pass as the single label `name`, since it can be a public domain.

**Test.** `AuthoritiesTest` and `PageInvalidationIT.locationIsPurgedIfItHasTheHostOfTheRequest`.

**Cost.** None.

**Second fix.** The JDK implements IDNA 2003, so a raw `ß` or final sigma in a `Location` did not match the IDNA 2008 form in `Host`. An IDNA 2008 library would only move that case, since clients differ. Now a host that is not ASCII, or has an escape, counts as the request's, and the decoding is deleted: 6 lines were added and 18 removed. A redirect to such a foreign host costs one needless purge of its path. The `sharp-s` case of the test failed before.

## Independent test

The tester is a model that wrote none of the change, and used real processes.

All 16 cases of eight hosts purged the page, with raw UTF-8, Latin-1, escapes, a full-width letter and an ideographic dot. So did seven of nine spellings of a path.

**Found and fixed.** A byte of the path that is not UTF-8 was replaced, where clients escape it. A backslash was only escaped, where browsers read a slash. Two cases of `PageInvalidationIT.locationIsPurgedAsClientsRequestIt` failed before.
