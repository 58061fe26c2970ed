# Partial request bodies exhausted a small heap

`SmallHeapIT` failed once: its 64 MiB origin ran out of heap. Repeating its stalled PUTs killed 3 of 3 origins, and 1 of 3 of 0.7.0, whose idle heap is 3 MB smaller.

The port's budget counted a body's length. Below a heap of 512 MiB, ZGC gives an array over 256 KiB a whole page of 2 MiB, so a budget of 8 MiB admitted bodies that took the whole heap.
The budget now counts those pages, as the cache already did.
