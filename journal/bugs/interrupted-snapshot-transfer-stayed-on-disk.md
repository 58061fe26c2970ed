# An interrupted snapshot transfer stayed on disk

**Found by** a model that tested origins and wrote none of the code.

**How it showed.** A pause during a transfer left 33 MB in Ratis's temporary directory until the next start, with values that later deletes did not remove.

**Cause.** Ratis gives each transfer a new directory, and deletes none.

**Fix.** `SnapshotTransfers` deletes a transfer when another begins, or when the log passes it. A start also deletes the old snapshot that an interrupted installation leaves.

**Test.** `SnapshotTransfersTest`.

**Cost.** None.

A reboot during a transfer or its installation was run for the receiver, the sender, both followers and all replicas. Each time all rejoined, and the receiver held every write.
