# Two EUC codes with one Unicode form share a key

**Found by** a model that tested the conversion of EUC encodings and wrote none of it.

**How it showed.** In `EUC_JP`, two rows had the key columns `A2E2` and `ADF0`, which are both U+2252. After one was deleted, the key of the other was 404.

**Cause.** The unique constraint compares the codes, and the key has their UTF-8 form. That was so when the server converted rows, too.

**Open.** No fix was tried, since it was found at the end of the work. A code that does not convert back to itself could make a key invalid. Values are converted before
the origin knows which of them form the key, and refusing such a code in every column would refuse ordinary text.

**Test.** Expected to fail: `PostgresEncodingIT.rowIsNotDeletedWithAnotherWhoseKeyHasTheSameUnicodeForm`.
