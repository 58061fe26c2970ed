# A range was cut from a gzip stream

Found by a model that tried other systems' bugs on Candor and wrote none of it.

**Symptom.** The application compressed whole files but not ranges. A client that sent `Range` with `Accept-Encoding: gzip` got 30 bytes from the middle of a gzip stream.

**Cause.** The edge replaces a 206 by the whole body, which it requested with the same `Accept-Encoding`. A hit selected the compressed variant likewise.

**Fix.** A request with `Range` selects and fetches the variant without a coding, as the edge's own compression already did.

The other fields of a 206 were checked too:

| Field | Describes | In a 206 or 304 |
| --- | --- | --- |
| `Content-Digest`, `Content-MD5` | the bytes of one message | removed; those of a 304 no longer replace the stored ones |
| `Repr-Digest`, `Digest`, `ETag`, `Content-Type`, `Content-Language` | the representation | as before |
| `Content-Length`, `Content-Range` | the part | as before |

A suffix range of an empty body got 416, although it is satisfiable. It now gets the empty 200.

**Test.** `StaticFileIT.rangeIsNotCutFromACompressedBody`, `rangeLacksTheFieldsThatDescribeTheWholeContent` and `suffixOfAnEmptyBodyIsTheWholeBody`.

**Cost.** A file that is read both whole with gzip and by range is stored twice.

## Independent test

The tester is a model that wrote none of the change, and used real processes. Ranges were right at two edges, with and without a stored gzip variant, with the `If-Range` of that variant, and with an application that ignores `Range`. If an application compresses without `Vary`, its one stored variant is still cut, with its `Content-Encoding` and `ETag`. The edge cannot tell that from a file that is always encoded, so the manual now names the condition.
