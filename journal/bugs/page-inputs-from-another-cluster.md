# A page showed inputs from another cluster

**Found by** a model that tested pages and wrote none of them.

**Symptom.** An application that read its snapshots from a second cluster had its pages served and cached, with values that this cluster never held.

**Cause.** `Validation` checked that a key had no write after the declared tick, but not that the declared version was the key's.

**Fix.** The version must equal the one that the key had at that tick. Otherwise the read gets 502 `malformed_inputs`.
An edge may hold only later versions of a hot key, so `Candor-Inputs` also names its cluster.

**Test.** `PageInputsTest.inputWithAVersionThatItsKeyNeverHadIsNotServed` and `SnapshotCodecTest.inputsOfAnotherClusterAreRejected`.

**Cost.** 21 bytes in `Candor-Inputs`.
