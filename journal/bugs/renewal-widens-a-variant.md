# A 304 widened the stored variant

Found by a model that tested pages and wrote none of the code.

**Symptom.** After a 304 from Express without `Accept-Encoding` in `Vary`, a client that asked for `identity` got gzip.

**Cause.** The 304's `Vary` replaced the stored one.

**Fix.** A renewed page keeps the union.

**Test.** `PageProxyIT.renewalKeepsTheFieldsThatSelectedTheStoredBody`.

**Cost.** None.
