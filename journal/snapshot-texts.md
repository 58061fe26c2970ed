# Snapshots of large values

**The problem.** A snapshot of two order books of 200 KB took 1,300 us of CPU with TLS, and a GET of one 140 us. Escaping them for JSON was 58% of the profile, and `writev` 15%.

**The roofline** is a GET of the same 460 KB of text: about 320 us, nearly all in TLS and the kernel.

## The escaper

The old loop advanced to the next quote, so each load waited for the scan of the word before. These are the us for 200 KB by themselves, in two rounds on a busy machine:

| Loop | Order book | Records with strings | Indented JSON | Plain text |
| --- | --- | --- | --- | --- |
| Up to the next escape (old) | 151, 151 | 260, 187 | 223, 243 | 101, 100 |
| Fixed stride of 8 bytes, with an inner loop over its escapes (chosen) | 110, 99 | 128, 133 | 144, 149 | 43, 37 |
| No branches, with `Long.expand` | 145, 109 | 165, 138 | 162, 184 | 124, 135 |
| A mask for 64 bytes | 173, 116 | 146, 150 | 160, 176 | 53, 61 |
| A table lookup for each byte | 158, 119 | 127, 162 | 114, 124 | 143, 116 |

`Long.expand` was expected to win, and did not. In the edge, the old loop was nearly three times as slow as by itself; the cause was not found.

## The cache

No loop reaches the roofline, so the text of each body above 2 KiB is cached. It shares the quarter of `edge.cache_size` that the gzip forms have, so no limit is new.

A text can have six times its body's size. It is cached in slices of 12 to 18 KiB, each of which knows where the next begins. A slow reader then holds one chunk as before, and an evicted slice is encoded again by itself.
A cache with weak references, as watch events have, would have left a slow reader's whole text uncounted.

## Each change by itself

CPU time in us for a snapshot of two order books over HTTP/1.1 with TLS, in three alternating rounds on one core of a busy machine:

| Each value | 0.11.0 | Fixed stride | And the cache |
| --- | --- | --- | --- |
| 200 KB | 1,290 (1,218 to 1,345) | 582 (537 to 610) | 274 (229 to 275) |
| 20 KB | 141 (136 to 163) | 97 (90 to 111) | 75 (67 to 82) |
| 150 B | 17 (16 to 19) | 18 (18 to 20) | 20 (16 to 20) |

With the compilers still active, the fixed stride alone had 838 us (690 to 1,009). [Later runs](http2-hits.md#each-change-by-itself) show no cost for small values.
Values of 20 KB stay far from their roofline: a snapshot below 48 KiB is copied three times on its way through the connection's queue.

## What it costs

**A version that only one snapshot reads can be slower.** These inputs of 150 KB were not used for tuning. The times are us for `SnapshotBody` alone, in three alternating runs:

| Value | 0.10.0 | A new version each time | The same version |
| --- | --- | --- | --- |
| Indented JSON | 249, 199, 186 | 206, 232, 181 | 7, 3, 5 |
| JSON with non-ASCII text | 307, 332, 333 | **556**, 334, **471** | 7, 3, 6 |
| Binary, in Base64 | 46, 52, 46 | **139, 131, 115** | 3, 7, 3 |

The second or third read repays that. The texts also take up to a quarter of the entries' memory, at an edge whose clients read many large values in snapshots.

## Independent test

The tester is a model that wrote none of the change, and used real processes. It replaced one key 25 times with binary values and with text of up to 40,000 characters that need escapes or several bytes, and read each in two snapshots. Every text was that of the new version.
