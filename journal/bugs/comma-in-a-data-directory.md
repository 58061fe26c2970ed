# A comma in the data directory stopped a replica

**Found by** a model that tested the product against other projects' bug reports and wrote none of the code.

**How it showed.** The replica exited with "Storage directory not found".

**Cause.** Ratis keeps its directories in one comma-separated property, in which it also expands `${...}`.

**Fix.** The path is given to Ratis as a file, and never passes through that text.

**Test.** `ReplicaRepairTest.replicaStartsInADirectoryWithACommaAndAVariable`.

**Cost.** None.
