# A compressing transfer coding was served undecoded

Found by a model that wrote none of the code.

**Symptom.** An upstream's `Transfer-Encoding: gzip, chunked` reached the client as gzip with no field to say so.

**Cause.** Netty removes only the chunking, and the field is hop-by-hop.

**Fix.** No request offers such a coding, so the response is malformed: 502.

**Test.** `WebApplicationIT.responseInACompressingTransferCodingIsMalformed`.

**Cost.** None.
