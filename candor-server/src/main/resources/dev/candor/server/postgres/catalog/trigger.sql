-- Run as a superuser. To remove the triggers: DROP SCHEMA candor_ddl CASCADE;
BEGIN;
DROP SCHEMA IF EXISTS candor_ddl CASCADE;
CREATE SCHEMA candor_ddl;

-- Writes a logical message in each transaction that has DDL. It changes nothing, calls only
-- pg_catalog, and locks only relations that the statement has locked. As SECURITY DEFINER, it
-- works whatever has been revoked from the application's role.
CREATE FUNCTION candor_ddl.emit_messages() RETURNS event_trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $emit$
DECLARE
  link record;
  rewritten oid;
BEGIN
  IF tg_event = 'table_rewrite' THEN
    rewritten := pg_event_trigger_table_rewrite_oid();
    PERFORM pg_logical_emit_message(true, 'candor.ddl', json_build_object(
      'tables', ARRAY(SELECT rewritten::int8 UNION SELECT pg_partition_ancestors(rewritten)::int8),
      'relations', ARRAY[rewritten::int8],
      'rewrite_reasons', pg_event_trigger_table_rewrite_reason())::text)
    WHERE (pg_identify_object('pg_class'::regclass, rewritten, 0)).schema NOT LIKE 'pg#_temp%' ESCAPE '#';
  ELSIF tg_event = 'sql_drop' THEN
    PERFORM pg_logical_emit_message(true, 'candor.ddl', '')
    FROM pg_event_trigger_dropped_objects() WHERE original AND NOT is_temporary LIMIT 1;
  ELSIF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp') THEN
    PERFORM pg_logical_emit_message(true, 'candor.ddl', '');
    FOR link IN
      SELECT DISTINCT inhrelid, inhparent FROM pg_event_trigger_ddl_commands(), LATERAL (
        SELECT inhrelid, inhparent FROM pg_inherits
        WHERE inhrelid = objid AND command_tag IN ('CREATE TABLE', 'CREATE FOREIGN TABLE')
        UNION ALL
        SELECT inhrelid, inhparent FROM pg_inherits
        WHERE inhparent = objid AND command_tag = 'ALTER TABLE' AND CASE WHEN age(xmin) <= 0
          THEN xmin = ANY (ARRAY(SELECT transactionid FROM pg_locks
            WHERE pid = pg_backend_pid() AND locktype = 'transactionid')) END) links
      WHERE classid = 'pg_class'::regclass
    LOOP
      PERFORM pg_logical_emit_message(true, 'candor.ddl', json_build_object(
        'tables', ARRAY(SELECT pg_partition_ancestors(link.inhparent)::int8),
        'relations', array_agg(relid::int8 ORDER BY level),
        'is_empty', bool_and(NOT isleaf OR EXISTS (
          SELECT FROM pg_class c JOIN pg_am a ON a.oid = relam
          WHERE c.oid = relid AND relpersistence = 'p' AND relfilenode = pg_relation_filenode(relid)
            AND amhandler::text ~ '(^|[.])(heap_tableam_handler|pg_tdeam_handler)$'
            AND pg_relation_size(relid) = 0)))::text)
      FROM pg_partition_tree(link.inhrelid) HAVING count(*) > 0;
    END LOOP;
  END IF;
END
$emit$;

-- A partition's own entry with a row filter or a column list hides its changes from Candor, and can
-- be removed again before an origin reads the catalog. This writes a message for each such entry.
CREATE FUNCTION candor_ddl.emit_restrictions() RETURNS event_trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $restrictions$
BEGIN
  PERFORM pg_logical_emit_message(true, 'candor.ddl', json_build_object(
    'tables', ARRAY(SELECT pg_partition_ancestors(prrelid)::int8),
    'relations', ARRAY[prrelid::int8],
    'rewrite_reasons', 256)::text)
  FROM pg_event_trigger_ddl_commands() JOIN pg_publication_rel r ON r.oid = objid
    JOIN pg_publication p ON p.oid = prpubid
  WHERE classid = 'pg_publication_rel'::regclass AND pubname ~ '^candor_.+_[0-9]+$'
    AND (prqual IS NOT NULL OR prattrs IS NOT NULL);
END
$restrictions$;

-- PostgreSQL rejects UPDATE and DELETE of a published table without a replica identity. This sets
-- REPLICA IDENTITY FULL on one that Candor publishes, and DEFAULT again if the same session adds a
-- primary key. It has only the privileges of the application's role, and never fails its statement.
CREATE FUNCTION candor_ddl.set_identities() RETURNS event_trigger LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET jit = off SET lock_timeout = '100ms' AS $identity$
DECLARE
  leaf record;
BEGIN
  FOR leaf IN
    WITH RECURSIVE published(oid) AS (
      SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
      WHERE pubname ~ '^candor_.+_[0-9]+$'
    ), tree(oid) AS (
      SELECT objid FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_class'::regclass
      UNION SELECT oid FROM published WHERE tg_tag = 'DROP INDEX'
      UNION SELECT inhrelid FROM tree, LATERAL (SELECT inhrelid FROM pg_inherits WHERE inhparent = tree.oid OFFSET 0) children)
    SELECT oid, relreplident, 'candor_ddl.keyless_' || oid AS marker
    FROM tree, LATERAL (SELECT relreplident FROM pg_class WHERE oid = tree.oid AND relkind = 'r' OFFSET 0) c
    WHERE CASE relreplident
        WHEN 'd' THEN NOT EXISTS (SELECT FROM pg_index WHERE indrelid = oid AND indisprimary AND indimmediate)
        WHEN 'i' THEN NOT EXISTS (SELECT FROM pg_index WHERE indrelid = oid AND indisreplident)
        WHEN 'f' THEN current_setting('candor_ddl.keyless_' || oid, true) = 'd'
          AND EXISTS (SELECT FROM pg_index WHERE indrelid = oid AND indisprimary AND indimmediate) END
      AND ARRAY(SELECT oid UNION ALL SELECT pg_partition_ancestors(oid)::oid) && ARRAY(SELECT oid FROM published)
      -- With a column list or an unpublished generated column, FULL makes UPDATE fail as well.
      AND (relreplident = 'f' OR NOT EXISTS (
        SELECT FROM pg_publication_rel WHERE prattrs IS NOT NULL
          AND prrelid IN (SELECT tree.oid UNION ALL SELECT pg_partition_ancestors(tree.oid)::oid)
        UNION ALL
        SELECT FROM pg_attribute WHERE attrelid = tree.oid AND (attgenerated = 'v' OR attgenerated = 's'
          AND EXISTS (SELECT FROM pg_publication p WHERE to_jsonb(p) ->> 'pubgencols' = 'n'))))
  LOOP
    BEGIN
      PERFORM set_config(leaf.marker, leaf.relreplident::text, false);
      EXECUTE format('ALTER TABLE %s REPLICA IDENTITY %s', leaf.oid::regclass,
        CASE leaf.relreplident WHEN 'f' THEN 'DEFAULT' ELSE 'FULL' END);
    EXCEPTION WHEN OTHERS THEN
      RAISE WARNING 'candor_ddl cannot set the replica identity of %: %', leaf.oid::regclass, SQLERRM;
    END;
  END LOOP;
EXCEPTION WHEN OTHERS THEN
  RAISE WARNING 'candor_ddl cannot read the replica identities: %', SQLERRM;
END
$identity$;

CREATE EVENT TRIGGER candor_ddl_end ON ddl_command_end EXECUTE FUNCTION candor_ddl.emit_messages();
CREATE EVENT TRIGGER candor_ddl_drop ON sql_drop EXECUTE FUNCTION candor_ddl.emit_messages();
CREATE EVENT TRIGGER candor_ddl_rewrite ON table_rewrite EXECUTE FUNCTION candor_ddl.emit_messages();
CREATE EVENT TRIGGER candor_ddl_publication ON ddl_command_end WHEN TAG IN ('ALTER PUBLICATION')
  EXECUTE FUNCTION candor_ddl.emit_restrictions();
CREATE EVENT TRIGGER candor_ddl_identity ON ddl_command_end
  WHEN TAG IN ('ALTER TABLE', 'CREATE SCHEMA', 'CREATE TABLE', 'DROP INDEX')
  EXECUTE FUNCTION candor_ddl.set_identities();
ALTER EVENT TRIGGER candor_ddl_end ENABLE ALWAYS;
ALTER EVENT TRIGGER candor_ddl_drop ENABLE ALWAYS;
ALTER EVENT TRIGGER candor_ddl_rewrite ENABLE ALWAYS;
ALTER EVENT TRIGGER candor_ddl_publication ENABLE ALWAYS;
ALTER EVENT TRIGGER candor_ddl_identity ENABLE ALWAYS;
COMMIT;
