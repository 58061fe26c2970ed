package dev.candor.server.postgres.sql;

import java.sql.SQLException;
import java.util.List;

/**
 * The {@code search_path} that a new session of the origin's role would get. It resolves only the
 * mapped names and the queries of the application's tables. All other SQL sees {@code pg_catalog}
 * alone, so that no extension's operator or function can replace one or make it ambiguous.
 */
public final class SearchPath {
  public static final String SET_CATALOG_PATH = "SET search_path = pg_catalog, pg_temp";

  /** Indexes can call functions, and keys can have types, that need the application's schemas. */
  public static final String SET_LOGIN_PATH = "RESET search_path";

  private static final String SCHEMAS = "current_setting('candor.schemas')::name[]";

  /** An SQL expression: the first existing schema. */
  public static final String FIRST_SCHEMA_OID =
      "(SELECT oid FROM pg_namespace WHERE nspname = ANY (%1$s) ORDER BY array_position(%1$s, nspname) LIMIT 1)"
          .formatted(SCHEMAS);

  /** An SQL expression: {@code to_regclass} of the column {@code name}, under this path. */
  public static final String RELATION_OID =
      """
      CASE WHEN cardinality(parse_ident(name)) > 1 THEN to_regclass(name)::oid ELSE (
        SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relname = (parse_ident(name))[1]::name AND nspname = ANY (%1$s) AND has_schema_privilege(n.oid, 'USAGE')
        ORDER BY array_position(%1$s, nspname) LIMIT 1) END
      """
          .formatted(SCHEMAS);

  /** The settings of the role and the database, which reach no open session. */
  private static final String ROLE_SETTING =
      """
      (SELECT substr(entry, length('search_path=') + 1) FROM pg_db_role_setting, unnest(setconfig) entry
        WHERE starts_with(entry, 'search_path=') AND setrole IN (0, to_regrole(quote_ident(session_user))::oid)
          AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        ORDER BY setrole DESC, setdatabase DESC LIMIT 1)
      """;

  /** An SQL expression whose value changes whenever {@link #loadSchemas} can find another path. */
  public static final String WATCH_EXPRESSION = "(pg_conf_load_time(), " + ROLE_SETTING + ")";

  /** The path includes schemas that do not exist yet, unlike {@code current_schemas}. */
  private static final String LOAD_QUERY =
      """
      SELECT current_setting('candor.schemas', true) IS DISTINCT FROM schemas, set_config('candor.schemas', schemas, false)
      FROM (SELECT CASE WHEN login_source = 'client' THEN reset_val ELSE coalesce($ROLE_SETTING,
            CASE WHEN login_source NOT IN ('global', 'database', 'user', 'database user') THEN reset_val END) END
          FROM pg_settings, current_setting('candor.source_of_search_path') login_source
          WHERE name = 'search_path') setting(path),
        LATERAL (SELECT ARRAY(
          SELECT CASE schema WHEN '$user' THEN current_user::text ELSE schema END
          FROM regexp_matches(path, '(("[^"]*")+|[^,[:space:]]+)', 'g') WITH ORDINALITY tokens(token, position),
            LATERAL (SELECT CASE WHEN starts_with(token[1], '"')
              THEN replace(substr(token[1], 2, length(token[1]) - 2), '""', '"')
              ELSE lower(token[1] COLLATE "C") END) unquoted(schema)
          ORDER BY position)::text) parsed(schemas)
      WHERE path IS NOT NULL
      """
          .replace("$ROLE_SETTING", ROLE_SETTING);

  private SearchPath() {}

  /**
   * Makes {@link #RELATION_OID} follow the present path, and returns whether that has changed.
   *
   * @throws SQLException also if only a new connection can see the path
   */
  public static boolean loadSchemas(SqlConnection connection) throws SQLException {
    List<Boolean> results = connection.queryRows(LOAD_QUERY, row -> row.getBoolean(1));
    if (results.isEmpty()) {
      throw new SQLException("the search_path of the role or the database was reset");
    }
    return results.getFirst();
  }
}
