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
- A standby that looks like a restart of a listed one; see [below](#a-twin-of-a-listed-standby).
- A cutover to an unlisted logical replica that leaves the old primary writable looks like an application that has stopped writing.

## Cost

- An unlisted standby refuses its shard from its first connection. So does a listed one behind a proxy, and a listed one's former name, until the name is ignored.
- For a role without `pg_read_all_stats`, a base backup under its own name counts as a standby [again](bugs/base-backup-taken-for-a-standby.md). The message names it, and SIGHUP lifts it.
- With standbys, each fence has one more query. Each fence reads `pg_db_role_setting`.
- Product code: 1,067 lines added and 914 removed. `ConnectedStandbys` fell from 307 lines to 173, and `StandbyIdentity` and `DatabaseProbe` are gone. The check of all hosts, the reload and the settings are new.
  Tests: 639 added and 538 removed.

**Tests.** `PostgresSystemIdentifierIT`, `PostgresServerSettingsIT`, `PostgresUnlistedStandbyIT`, `PostgresListedStandbyIT`, `ConnectedStandbysTest`, `CheckpointTest`.

## Independent test

A model that wrote none of the code read it, and then ran these on PostgreSQL 15.

| Attempt | Result |
| --- | --- |
| A foreign standby is listed, at the start or by SIGHUP, and promoted; a cutover to a listed logical replica; another system's URL, also after a restart | Refused, and `postgres check` fails. `system_identifiers` moves the shard, and the way back is refused |
| An unlisted standby, also as the upstream of a listed one | Refused from the start |
| A listed standby is cut from the origin and promoted | Refused |
| A read-only server or database; `fsync` or `synchronous_commit` off; a generated column is added | Refused, and served after the reset |
| A standby stops after a SIGHUP that removes and ignores it | Served |
| Only the leader got that SIGHUP, and is stopped | Refused until the next leader gets it |
| Only a follower got the SIGHUP that lists the standby again, and the standby is promoted | **Stale** until the leader gets it. The leader's settings still ignore the name, which the assumption excludes. Not fixed |
| An unlisted standby with a listed one's name connects briefly | Counted after 50 to 80 ms, and not after 20 ms. Not fixed |
| It replicates for 3 s while the listed one is down, and is promoted; the listed one returns | **Stale**, with no problem in the status. Fixed |
| It connects while the listed one's receiver is stalled; that one disconnects; it is promoted | **Stale**. Fixed |
| A cutover by `ALTER SYSTEM`, while the origin's role has its own read-only setting | **Stayed served**. Fixed |
| `pg_read_all_stats` is granted again while a listed standby's replay lags | **Refused for good**: the hidden receiver counted as none, so its own connection was a second standby. Fixed |
| 16 rounds of restarts of two listed standbys with one name, the primary and the origin, after the fixes | Served after each |

**The census** was taken once, and only after every host with the name had answered. It is now taken again when more hosts are disconnected. A host that is silent for 1.1 s counts
provisionally, and the count becomes final if the connection ends first. The store keeps it by connection, so a later session can still withdraw it; storing it as final would have made two leader changes during a partition refuse for good. Without the
1.1 s, a standby that disconnects just after a session's start would be counted twice. The cost: a listed standby whose connection begins and ends while the origins are cut from it must be ignored once. Product code: 98 lines added and 49 removed.

**The role's read-only setting** replaces the server's in `pg_settings`. Each fence of such a role now also reads `pg_show_all_file_settings`, and a role without that privilege is refused. A physical replication connection has no role settings, but needs its own
line in `pg_hba.conf`; that was not built.

**Two refusals.**

- `pg_basebackup` refused nothing under its default name, or under any name with `pg_read_all_stats`. With its own name and no privilege, the shard is refused until the name is ignored. That stays: until its first command, such a connection
  looks like a standby, and forgetting a name is the kind of rule that this design removed.
- `synchronous_commit = off` no longer counts for a role that cannot log in to the database, or that has another value in it. Table privileges cannot narrow it further, since triggers, views and functions write for other roles.

**Replaced tests,** compared with 0.6.0:

- `PostgresUnlistedStandbyIT`, `PostgresListedStandbyIT` and `PostgresFailoverIT` are as strict about stale answers. `oldPrimaryDoesNotVouch...` still fails if the wait for a commit's proof is removed. Three cases that were served are now refused:
  an unlisted standby, a rename to an ignored name, and a standby behind a proxy.
- `ConnectedStandbysTest` was weaker. No test had a second standby beside a silent host, which 0.6.0 told apart by address or slot, or a temporary loss of the privilege. Both were bugs, and have tests again. Two rules remain weaker: the base backup above, and a host
  that leads to a second standby of the same name after the first has left, which the manual excludes.

**A second model checked these fixes,** and found that the provisional count refuses in one more case (2 of 2 runs). A listed standby rejects the origin, the origin's session reconnects, and the standby restarts. The shard then stays refused, where 0.6.0 served it.
A fix must store the settled connections in the checkpoint; it is not built. Ten ordinary restarts and changes of connections were served again.

## Slots and addresses again

Counting alone was weaker than 0.6.0 in three variants, each of which `ConnectedStandbysTest` now has and failed before.

| Variant | Before | Now |
| --- | --- | --- |
| A standby with a listed name, and another slot or address | Counted after three fences, or 1.2 s | At its first poll |
| The same with equal slot and address, beside the listed one | After three fences | Once the older connection acknowledges WAL from after the newer one appeared |
| A listed host leads to a standby with another endpoint and slot | Never | At once |

`StandbyClients` remembers each slot, or without one each address. The earlier design's bugs were in rules that retired an identity. Here the direction is reversed: a client counts as a further standby until it is matched,
and only matched ones are ever forgotten. A slot is matched by the receiver that names it. An address is matched by a receiver with that address, or behind address translation by the census. Matching takes up to three fences, which the lease covers.

Making every new connection provisional would need no memory. It lost because a listed standby whose receiver fails in a loop would refuse its shard.

**No fix:** a standby that takes over a listed host with the same name, and with the same slot or the same endpoint, gives the same answers as a restart with a new address or slot. Physical standbys share their system identifier,
and the start time changes at each restart too. 0.6.0 did not notice it either. Distinct names, or distinct slots and endpoints, exclude it.

The checkpoint has format 6. The main code gained about 210 lines and lost 15.

## A twin of a listed standby

A twin has a listed standby's name, and its slot or address. One of its three cases had a fix.

**Beside the listed one: fixed.** The listed standby's acknowledgement proved a second standby only while the twin's connection still existed. A twin that one poll showed was forgotten, also if the listed host was silent.
An ended connection is now kept until each older one with its name has acknowledged later WAL or ended too. `standbyWithTheSameAddressCountsAlthoughOnlyOnePollShowsIt` failed in both forms before.
It costs one list, in memory only, and about 25 lines. A session that ends within that acknowledgement still forgets it.

**In its absence: no fix.** In one run, the listed standby connects, and fails before its host's next answer. In the other, it stays disconnected, and the twin connects as briefly and is promoted.
The primary shows the same rows, and the host has no receiver in either. Refusing both would stop a shard for good after a standby's failed start, against convergence. It would not be safe either, since a connection between two polls shows in no row.

**In its place: no fix.** In one run, the listed standby restarts. In the other it stops, a copy of its disk starts behind its host, and the original is promoted. A copy has every identifier that a disk can hold, so all listed servers answer the same.

The old primary keeps accepting writes in all of these, so they need a failover that does not stop it. They are part of the [assumption](../docs/promises.md#assumptions) of visible successors; 0.6.0 missed them too.

**Not tried.** A standby with a permanent slot leaves that slot behind, even if no poll saw it. Counting each inactive physical slot would reveal it, but also every stopped WAL archiver, and no standby without a slot.
