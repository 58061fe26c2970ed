# `quote_all_identifiers` turned arrays into strings

**Found by** a model that ran the connector while it changed the server's settings.

**How it showed.** With that setting on, an array column was served as `"{2,3}"` instead of `[2,3]`.

**Cause.** The catalog query compares the name of a type's output function as text, which the setting quotes.

**Fix.** Every connection turns the setting off. A table that was stored under it has another signature, and is copied.

**Test.** `PostgresSessionSettingsIT.arrayIsAJsonArrayIfAllIdentifiersAreQuoted`.

**Cost.** None.
