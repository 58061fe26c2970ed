# PostgreSQL: DDL in the stream

The problem: the origin inferred the history of a partition tree from the present catalog. `PartitionAncestry` and the command IDs in `pg_attribute` closed one
sequence of DDL after another, and two had no trace to find: a loaded table that is attached and dropped between two reads of the catalog, and a table that takes
another access method and returns to the heap. The same lack of history made three harmless statements cause a copy.

## The mechanism

An `ENABLE ALWAYS` event trigger writes a transactional logical message for each attachment, each rewrite and, without content, all other DDL. The catalog remains
the only source of a table's definition. The messages say only *where* in the stream a change happened and whether it can have hidden rows.

| The stream has | The catalog, read after that commit, has | Result |
| --- | --- | --- |
| An attachment with rows, or of an unlogged or non-heap relation | | Copy, withheld in the same write |
| An empty attachment | No such partition | Copy: it was removed again |
| An empty attachment | The partition | Its rows count from the attaching transaction |
| A change of persistence or access method | | Copy |
| A conversion of a column | An altered served column | Copy |
| No message by the next fence | A new partition or file | Copy |
| | Another `xmin` of the trigger or its function | Copy of each table that needs the trigger |

A removal needs no message: the signature shows that of a known partition, and the second row that of any other.

## Forged messages

Any role can call `pg_logical_emit_message`.

| Option | Result |
| --- | --- |
| The message lists the tree and sizes, and the origin keeps that as its state | The prototype. A forged "empty" makes a partition known, and the true "has rows" is then ignored. |
| A secret in the message | Not built. A function's body is public, so the secret needs a table, which makes `pg_dump` fail for every role but a superuser. |
| The trigger inserts into a published table | Not built. The origin's role does not own that table, so it cannot publish it. |
| No message cancels another | Chosen. A forged one can cause a copy, and revoking the function prevents that too. |

One effect of a message is not conservative: it lets a partition's rows count. Forged early, it would serve the rows that the partition had under its previous parent. It
therefore counts only in the transaction whose ID is the `xmin` of the partition's row in `pg_inherits`. The stream does not name subtransactions, so an ATTACH inside
a savepoint counts from the next fence. A partition that was created in the subtransaction that attached it has no earlier rows, and counts at once.

## Not breaking the application's DDL

- The prototype called `pg_partition_tree` and `pg_relation_size` on the whole tree. Both lock each partition, so ATTACH would wait for a lock on any other one. The trigger
  visits only the attached relation, which it finds as the row of `pg_inherits` whose `xmin` this backend has locked. `age(xmin)` alone also matches frozen rows after a wraparound.
- The messages come from a `SECURITY DEFINER` function, so a revoked privilege neither fails the DDL nor suppresses them. The replica identity is set by a second function with
  the caller's privileges, since it resolves a table's name.
- The script drops its schema first. `CREATE OR REPLACE` would keep the owner of a function that another role had planted.
- FULL is reverted only in the session that caused it. A durable mark would need a table, or a dummy constraint that schema comparison tools report.

## What remains

`event_triggers = off`, which needs a superuser, suppresses the messages and changes no catalog row. The sixth row of the table covers it, one fence late. A partition that
such a session attaches and removes between two reads of the catalog has no trace unless it is [written](#independent-test).

## Cost

A partitioned table needs a superuser once, and is copied once after the upgrade. Version 14 is no longer supported: it needed its own reconnect after each ATTACH, and a CI stage.

Medians of 15 statements in each of three alternating runs, on PostgreSQL 18 with `synchronous_commit = off` and three shared cores:

| Statement | Without the triggers, ms | With them, ms |
| --- | --- | --- |
| ADD COLUMN, among 1,000 published tables | 0.20 to 0.23 | 1.4 to 1.7 |
| CREATE TEMPORARY TABLE | 0.32 to 0.48 | 1.4 to 1.5 |
| CREATE TABLE PARTITION OF, with 6,000 partitions | 12 to 18 | 18 to 22 |
| CREATE TABLE and ATTACH, with 6,000 partitions | 23 to 33 | 105 to 120 |

ALTER TABLE of a parent makes the second function visit each partition, which is the likely cause of the last row.

Together with [the watch](bugs/many-tables-refuse-the-shard.md), the main code gained 990 lines, 100 of them SQL, and lost 523: `PartitionAncestry`, `StreamedPartitions`, the
reconnect, the command-ID proof and the size query under a lock timeout. The design review's estimate of 350 fewer lines was wrong. It assumed that messages can be trusted, and
that enum tables would need the trigger too; they keep their label checks so that they need no superuser.

## Tests

`PostgresTriggerIT`, and these, which were expected to fail: `PostgresHiddenDdlIT.loadedPartitionThatIsAttachedAndDroppedUnobservedWithholdsItsTable`,
`PostgresTablesIT.emptyPartitionThatIsUsedAtOnceNeedsNoCopy` and `PostgresCopyIT.migrationCanUpdateRowsBetweenTwoPrimaryKeys`.

The tests of the safeguards were run against a build without these four, and these cases failed:

| Removed | Failure |
| --- | --- |
| The trigger's version in the signature | All three of `triggerThatWasInactiveUnobservedWithholdsThePartitionedTables` |
| The comparison of the attaching transaction's ID | `forgedMessageDoesNotAttachAPartitionEarly` |
| The copy after a change without a message | Both of `ddlOfASessionWithoutEventTriggersCausesACopy` |
| The copy after a second attachment of a written partition | `partitionThatWasRefilledWhileDetachedInOneTransactionLeavesNoRow` |

## Independent test

A model that wrote none of the code read it, and then ran these.

| Attempt | Result |
| --- | --- |
| Random DDL and writes on two partitioned tables and a plain one, beside pauses and reconnects of the origin. It had subpartitions, DETACH CONCURRENTLY, savepoints, REPEATABLE READ, rewrites, and renames of tables, columns and labels | 1.05 s after each of 416 rounds, each key was right or refused for under 8 s: 7,732 statements on PostgreSQL 15, 16, 17 and 18. It checks no order within a round |
| PostgreSQL 15's regression suite, with and without the triggers, and with no table published by Candor | Of 217 outputs, two differ by listing the triggers or their function, and one in the order of rows |
| A partitioned table, or a plain one beside another access method, without the triggers | Refused by name, and served once they are installed |
| While the origin is paused: a table leaves the heap and returns; a trigger is disabled around an ATTACH; an ATTACH in a prepared transaction with `session_replication_role = replica` | Copied |
| SET EXPRESSION on a partition, its parent and a plain table, on 18 | The new values were served |
| PostgreSQL 14 | Refused by name |
| A key is dropped, rows are updated, and the key is added in one session | Works |
| Another session adds the key, and the table has a publication with a column list, or on 18 an unpublished generated column | **Each UPDATE failed for good**, because FULL stayed. Fixed: FULL is not set where it cannot help |
| With `event_triggers = off`, a partition is created, written and removed between two reads of the catalog | **Not noticed**, although 0.6.0 did. Fixed |

The last fix needs no ancestry. A row change of a relation that is not published now, and that neither a table nor a message has named since all tables were last confirmed, withholds every partitioned table.
With the triggers on, that happens only if a written table was removed before a reconnect. It added 60 lines. A relation that is also published otherwise remains unnoticed with the triggers off, which 0.6.0 noticed.

The changed tests are as strict as those of 0.6.0, or stricter: four lost `@ExpectedToFail` with their assertions intact, one allows no copy instead of one, and `partitionsAreFollowed` has the same statements. No test covers partitions without the triggers any more, other than their refusal.

## A published relation that was a partition without a message

The rule above, "a written relation that nothing explains", missed a mapped table or a partition of one that a session with `event_triggers = off` attaches elsewhere, writes and detaches.
`PartitionAncestry` of 0.6.0 is back and replaces that rule. At the first change after each description of a relation, it asks whether the relation's catalog rows are older than the stream's position.
Only partitioned tables whose served columns the relation has are suspected, so most databases never run the query.

| Option | Result |
| --- | --- |
| Copy when the catalog shows DDL and no message has arrived by the next fence | Not built: the other changes of that time have been served by then |
| Suspect every relation of a table whose columns were altered | Not built: SET DEFAULT beside writes would copy other tables |
| 0.6.0's ancestry alone | A partition that is created, written and dropped copies every similar table, which `removalOfAWrittenPartitionCopiesOnlyItsTable` forbids |
| Ancestry, except for the first description after the relation's own message | Chosen at first, and [withdrawn](#no-exception-after-a-message) |

The command IDs of 0.6.0 are not needed. Moves inside the creating transaction are never visible, so a column's row with the `xmin` of a system column's proves the parent.

Two histories leave the same stream and catalog: "attach with a message, write, drop", and the same with a move to another table, without a message, before the first write. No rule notices the second without copying for the first.
The first is routine, so the second stays unnoticed, although 0.6.0 copied for both. For a partition's first write of a session, followed at once by its removal, the choice is the opposite: similar tables are copied.

`publishedTableThatIsAttachedAndWrittenWithoutEventTriggersCausesACopy` failed in both cases before. The main code gained about 190 lines and lost 55.

## No exception after a message

The exception above traded a right answer for fewer copies, and was weaker than 0.6.0. A third case of the same test, a partition that is moved without a message before its first write, failed. The exception is deleted, which removes 12 lines.

The cost: if a partition is dropped before the origin has read its first write, every partitioned table with those columns is copied, as in 0.6.0. `removalOfAWrittenPartitionCopiesOnlyItsTable` now lets the origin read that write first.

## An unwritten partition without a message

This stays open. With `event_triggers = off`, a loaded table that is attached and dropped between two reads of the catalog leaves nothing in the stream or the catalog, so no rule can copy for it.
The wrong states are only those between the two statements, so a fix need not notice it:

| Option | Why it is not built |
| --- | --- |
| Copy whenever `CatalogWatch` reports an invalidation that no message explains | ANALYZE and any change of a schema cause one too, an explained one hides another, and the message arrives after the other changes have been served |
| Refuse the partitioned tables from each invalidation to the next fence | Each autovacuum of a partition would refuse reads |
| After an invalidation, store all transactions in one write, up to a fence that lies between two equal polls | Left to try. It delays changes by about two fences, and needs a bound for continual DDL, and for the replay after a reconnect, which has no polls |

A narrower form of the first option [was built later](bugs/transient-partition-without-a-message.md).
