# One WIN1252 byte stopped its table

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** A value with the byte 0x9D refused the shard briefly, and its table for good.

**Cause.** The server converted rows to UTF-8, and failed the whole stream or COPY.

**Fix.** The origin converts the single-byte encodings that have undefined bytes, and refuses only that key. The server still converts `EUC_*`, where
the bug remains.

**Tests.** `PostgresCopyIT.byteWithoutAUtf8FormRefusesOnlyItsKey`, `RowEncodingTest`; expected to fail:
`PostgresCopyIT.multibyteCharacterWithoutAUtf8FormRefusesOnlyItsKey`.
