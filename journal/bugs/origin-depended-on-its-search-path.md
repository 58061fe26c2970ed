# The origin's SQL depended on its role's settings

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.**

- After `ALTER DATABASE ... SET search_path`, an unqualified table stayed on the former schema, and a later copy never ended.
- With the extension `intarray`, each session failed with "operator is not unique".
- With `default_transaction_isolation = serializable`, a listed standby never answered.

**Cause.** All SQL ran under the path of its connection's login, which such a statement changes only for new connections. The first query preceded the session's settings.

**Fix.** A connection begins with an explicit isolation level, and sets its path to `pg_catalog`. `SearchPath` computes the path that a new session would get, the catalog's watch includes its inputs, and mapped names are resolved in that.
Queries of the application's tables keep the login's path, since the planner inlines the functions of their indexes. Requiring a schema in `table` lost because it breaks valid settings.
Two queries also compared `usename` with `current_user`, which differs after `ALTER ROLE ... SET role`; that change has no test.

**Tests.** In `PostgresSessionSettingsIT`: `unqualifiedTableFollowsTheSearchPathOfNewSessions`, `operatorsAndFunctionsOfTheApplication...` and `standbyAnswersUnderTheDefaultIsolationLevelSerializable`.

**Cost.** Two more round trips for each connection. Resetting a role's or database's path causes a reconnect.

## Independent test

A model that wrote none of the fix changed the path 22 times beside a running origin, on PostgreSQL 16.14 with intarray, citext, hstore and ltree. It used quoted, non-ASCII and overlong names, `$user`, `pg_temp`, `FROM CURRENT`, `ALTER ROLE ALL`, resets, and renamed schemas.
A read 1 s after each change had the row that a new session would see. It found nothing.
