# A closed set of PostgreSQL hosts

## The problem

An origin must prove with each fence that no other server has replaced the primary. Four failures were seen on real processes, or in tests against 0.6.0:

- A wrongly listed standby of another system was promoted. Its timeline was the highest, so its rows were served. `postgres check` had passed.
- After a cutover to a listed logical replica on timeline 1, the old primary on timeline 2 stayed served, with a healthy status.
- An unlisted standby was promoted and another took its name and address. Fences resumed, and reads were stale.
- Every restart of a listed standby refused its shard, unless every origin was restarted twice with other settings.

The first two have one cause: timelines of different systems were compared. The third comes from the design. An unlisted standby proved itself by acknowledging each
fence, so the origin had to know which connection continued which standby. Five [earlier fixes](bugs/promotion-unnoticed.md) had added rules for slots, addresses, renames, proxies,
containers and backups, and each had left a further case.

## The mechanism

- **One system.** Each answer has the `system_identifier`. A host with another stops the fences and is never selected. The checkpoint binds the shard to its system, and
  only `postgres.system_identifiers` changes that. The setting names the shard, because a plain list would let a mistyped URL lead shard 0 to the system of shard 1.
- **No acknowledgement is a proof.** Only a listed host's answer is. For each name, the standbys that were seen must not outnumber the listed hosts with it. A count
  falls only when the operator ignores the name, or on a new timeline.
- **SIGHUP** replaces the hosts and the ignored names under a running session. Ending the session would have been simpler, but a new stream decodes again from the oldest open transaction, which refuses reads.

Checkpoints before format 5 are bound to no system. The first session follows what all reachable hosts agree on, as 0.6.0 did, so no released store needs a step.

## Matching a connection with a host

A sender's row and a receiver's row share no identifier: the standby cannot see its client port, and a slot is optional. These options were reasoned through; only the last was built.

| Option | Why it lost |
| --- | --- |
| Names alone | The default name is `walreceiver`, or Debian's `17/main`, on every machine. One listed standby would vouch for all |
| Count the connections of each name | A reconnect leaves its old connection for up to `wal_sender_timeout`. The count is remembered, so the shard would stay refused |
| Pair each connection with one receiver process | Exact, but a listed standby whose receiver fails in a loop has connections whose process no poll sees. Each would refuse the shard until the operator acts |
| Name and address, or name and slot | The earlier design. Every legitimate change of address needs a rule that retires an identity, and those rules were the bugs |
| **Count the standbys that are provably live at once** | Chosen |

Once for each connection, after the hosts with its name have answered, the origin notes the primary's LSN and how many of those hosts have no receiver. Each connection that acknowledges later WAL was live
during the answers, so it is a further standby. This needs no timeout. Two false counts were found by reading, before any run: a receiver is not `streaming` while it switches timelines on one
connection, and the primary's last answer can predate its restart, which made its standbys' upstream look unlisted.

One rule of the earlier design stays: a host counts only if its upstream is a listed server. Otherwise it could cascade from an unlisted standby with its name.

## Settings

pgjdbc's `targetServerType=primary` runs `show transaction_read_only` before any `SET`, so it rejected a role that is read-only by default. The origin now reads `in_hot_standby` itself. A startup
option would also work, but the URL's own `options` replaces it.

The unconditional `SET default_transaction_read_only = off` hid the usual sign of a cutover. The session now overrides only its role's setting. The fence's statement has the server's and the database's in its
`WHERE`, so no fence commits after the change. `fsync` and `synchronous_commit` are checked once a second, because the server's value of the latter needs a scan of `pg_settings`.

## A search for false counts

A false count refuses a shard until the operator acts, so it was looked for on PostgreSQL 15, with three replicas and two listed standbys that both had the default name. The store came from 0.6.0, and opened without a snapshot.
After each of these, the next update was served and no read was stale: three rounds of standby and primary restarts, 40 changes of one standby's upstream, a base backup under its own name,
a switchover, the former primary's return as a standby, and a move to another system by SIGHUP. The model that wrote the code ran this, so it is no independent check.

## What has no fix

- A standby that connects to no listed host, or only ever under an ignored name, changes nothing that an origin can query. Every listed server answers the same whether or not it was promoted, so this is an [assumption](../docs/promises.md#assumptions). A test with a standby of an ignored standby showed it at `8db4822e`.
- A standby with a listed one's name is counted once it has acknowledged WAL, normally within three fences. Until then it looks like that one's dead connection.
- A cutover to an unlisted logical replica that leaves the old primary writable looks like an application that has stopped writing.

## Cost

- An unlisted standby refuses its shard from its first connection. So does a listed one behind a proxy, and a listed one's former name, until the name is ignored.
- For a role without `pg_read_all_stats`, a base backup under its own name counts as a standby [again](bugs/base-backup-taken-for-a-standby.md). The message names it, and SIGHUP lifts it.
- With standbys, each fence has one more query. Each fence reads `pg_db_role_setting`.
- Product code: 1,067 lines added and 914 removed. `ConnectedStandbys` fell from 307 lines to 173, and `StandbyIdentity` and `DatabaseProbe` are gone. The check of all hosts, the reload and the settings are new.
  Tests: 639 added and 538 removed.

**Tests.** `PostgresSystemIdentifierIT`, `PostgresServerSettingsIT`, `PostgresUnlistedStandbyIT`, `PostgresListedStandbyIT`, `ConnectedStandbysTest`, `CheckpointTest`.
