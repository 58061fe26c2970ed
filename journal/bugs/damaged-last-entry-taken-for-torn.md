# A damaged last entry was taken for an incomplete one

**Found by** the model that fixed the recovery, from one failure of `damagedReplicasKeepAWriteThatNoOtherHolds`.

**How it showed.** Both holders of an entry with a flipped bit removed it as "not completely written", instead of reporting damage.

**Cause.** One checksum in 256 ends in a zero byte, which looks like the zeros that Ratis writes in advance.

**Fix.** The written bytes of the checksum must match, and a damaged length is tried with up to three trailing zeros.

**Test.** `LogSegmentsTest.flippedBitIsDamageAlthoughTheChecksumEndsInZero`.

**Cost.** None.
