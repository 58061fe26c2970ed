# One WIN1252 byte stopped its table

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** A value with the byte 0x9D refused the shard briefly, and its table for good.

**Cause.** The server converted rows to UTF-8, and failed the whole stream or COPY.

**Fix.** The origin converts the encodings that have undefined characters, and refuses only that key. For `EUC_*`, each process first asks the
server for the UTF-8 form of every code, so that bodies keep the server's mapping.

**Tests.** `PostgresCopyIT.byteWithoutAUtf8FormRefusesOnlyItsKey` and `multibyteCharacterWithoutAUtf8FormRefusesOnlyItsKey`, `RowEncodingTest`, and
`PostgresEncodingIT`, which compares every character of the five EUC encodings.

**Cost.** In an `EUC_*` database the role needs `plpgsql`, which every role has unless it was revoked.
