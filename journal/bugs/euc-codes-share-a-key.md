# Two EUC codes with one Unicode form share a key

**Found by** a model that tested the conversion of EUC encodings and wrote none of it.

**How it showed.** In `EUC_JP`, two rows had the key columns `A2E2` and `ADF0`, which are both U+2252. After one was deleted, the key of the other was 404.

**Cause.** The unique constraint compares the codes, and the key has their UTF-8 form. That was so when the server converted rows, too.

**Fix.** If two values of the encoding can have one UTF-8 form, a table with a text column in its key uses the `SharedKey` of partitioned tables. An INSERT
that finds its key stored is a second row, and the key is refused as `duplicate_key` while it has several. A single row is served, whichever code it has.
Nothing stored tells such rows apart, so the removal of one causes a copy. Declaring one code of each pair invalid was rejected: its rows would be 404.

The lookup that verifies a misplaced row's marker matched only one of the codes, and removed the marker of the other. It now scans such a table before it removes one.

**Tests.** `PostgresEncodingIT.rowIsNotDeletedWithAnotherWhoseKeyHasTheSameUnicodeForm` and `ambiguousKeyIsRefusedOnlyWhileItHasSeveralRows`,
`PostgresMisplacedRowsIT.markersOfEitherEucCodeSurviveTheirVerification`.

**Cost.** Such a table is copied once after the upgrade, and each of its changed or copied rows needs one more read of the store.
