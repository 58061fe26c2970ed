# One large value was a crash loop

**Found by** the project's documents, and reproduced by a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** 200 MB of text ended a 256 MiB origin at every start, also after its deletion.

**Cause.** The driver allocates each whole message.

**Fix.** `ValueTruncator` cuts each column to 1 MiB and one byte before the driver reads it, so its key is refused as too large. The driver has
neither a limit nor a hook above TLS, so the filter is installed through two of its private fields; a driver without them fails every test with a
database.

**Tests.** `PostgresCopyIT.valueLargerThanTheHeapRefusesOnlyItsKey`.

**Cost.** Each message is copied twice more.
