# One excess or malformed tag cancelled a response's other purges

Found by a model that wrote none of the code.

**Symptom.** With 257 tags in `Cache-Group-Invalidation`, or one without quotes, the client got 502 and no tag was purged, although the application had committed.

**Cause.** The field was parsed like a request, which can be refused as a whole.

**Fix.** The count has no limit but that of the response's head. Of a malformed field, each word and each text between quotes and commas is purged, since a needless purge costs only a render. The client still gets 502 for that, or for an overlong tag, but only once those purges are durable.

**Test.** `PageInvalidationIT.everyInvalidatedTagIsPurged` failed before; `TagsTest` has the spellings.

**Cost.** A POST with 28,001 tags took 2.8 s on cold nodes and then 1.3 s, with four nodes on three cores. 54 lines were added and 23 removed.

## Independent test

The tester is a model that wrote none of the change, and used real processes.

Of 25 fields, with up to 25,000 tags or malformed, 23 purged the page.

**Found and fixed.** Of `b a(1)` and `b o'x`, only the parts between the punctuation were purged. A word now also counts whole. Two cases of `TagsTest.tagInAMalformedInvalidationIsRecognized` failed before.
