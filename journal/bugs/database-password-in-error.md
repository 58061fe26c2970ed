# An error printed the database's password

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** The URL was nested in a list or a mapping, or had `&` in place of `?`.

**Cause.** A binding error printed its value, and the password became part of the name of a database or role.

**Fix.** Such values are not printed, and a URL with a misplaced `password=` is rejected.

**Tests.** `PostgresCheckIT.malformedUrlIsRejectedWithoutItsPassword`, `PostgresCheckIT.nestedUrlIsRejectedWithoutItsPassword`.

**Cost.** Such an error does not show the value that it rejects.
