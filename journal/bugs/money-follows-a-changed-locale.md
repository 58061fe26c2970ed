# A changed `lc_monetary` left deleted rows served

**Found by** a model that ran the connector while it changed the server's settings, after a lead from a model that read it.

**How it showed.** After `ALTER SYSTEM SET lc_monetary` and a reload, a deleted row with a `money` key stayed at `/m/$1.00` for good. Equal values had different
bodies. The same followed `ALTER DATABASE` and a copy, or a restart.

**Cause.** Each connection used the default of its own time, so the stream, the copies and the store disagreed on the text of a value.

**Fix.** A session's first connection reads the setting, and all of its connections keep that. The value is in the signature of each table that uses `money`, also
inside another type, so a later session with another value copies the table. A constant would be wrong, since the locale defines the number of decimals.
Changes of `DateStyle`, `TimeZone`, `IntervalStyle`, `bytea_output`, `extra_float_digits`, `xmlbinary`, `xmloption`, `array_nulls`, `lc_numeric` and `lc_time` had no effect.

**Test.** `PostgresSessionSettingsIT.moneyKeepsOneFormatUntilTheOriginReconnects`.

**Cost.** A table that uses `money` is copied once after the upgrade.
