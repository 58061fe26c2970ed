# One unreadable key blocked the misses that were requested with it

**Found by** a model that read this code and wrote none of it. A unit test confirmed it; no real run has shown it.

**Symptom.** A read of an intact key timed out while its owner also requested a key that the store could not read.

**Cause.** A failed read dropped its batch of up to 128 requests, and the owner repeated them together.

**Fix.** The requests of a failed batch are read again, one at a time.

**Test.** `UnreadableKeyTest`.

**Cost.** None.
