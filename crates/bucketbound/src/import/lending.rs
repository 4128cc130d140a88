//! Keeps functions and views from lending the importer's rights.
//!
//! Owners and privileges are left behind, so whatever used its owner's rights at the source would use greater ones here.

use anyhow::Result;

use super::inventory::{IS_USERS, is_no_extensions};
use crate::client::Connection;

/// Whether the row security of the table `t` binds the role `r`.
const BINDS: &str = "t.relrowsecurity AND NOT (rolsuper OR rolbypassrls)
    AND (t.relforcerowsecurity OR NOT pg_has_role(r.oid, t.relowner, 'USAGE'))";

/// The views and functions that ask who the current user is, or what that may do. In a parsed query, the operations 9 to 11 are
/// `current_role`, `current_user` and `user`.
const ASKING: &str = r"
    questions (in_text, in_tree) AS (
        SELECT '\m(current_role|' || string_agg(DISTINCT proname, '|') || ')\M|([=(]|\m(select|return))\s*user\M|\muser\s*(=|<>|::)',
            'SQLVALUEFUNCTION :op (9|10|11) |:funcid (' || string_agg(oid::text, '|') || ') '
        FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace
            AND proname ~ '^(current_user|getpgusername|pg_has_role|row_security_active|has_\w+_privilege)$'),
    asking (class, object) AS (
        SELECT c.tableoid, c.oid FROM pg_rewrite JOIN pg_class c ON c.oid = ev_class
        WHERE relnamespace IN (TABLE of_users) AND ev_action::text ~ (SELECT in_tree FROM questions)
      UNION ALL
        SELECT tableoid, oid FROM pg_proc p WHERE pronamespace IN (TABLE of_users)
            AND (prosrc ~* (SELECT in_text FROM questions) OR p::text ~ (SELECT in_tree FROM questions)))";

/// All that refreshing each materialized view may use, through any views and functions. The `caller` is the current user there,
/// and the `reader` is the role whose rights count.
///
/// PostgreSQL keeps no record of what a function's body uses. So a body may use whatever its words name, in its own schema, in
/// `public`, and in any that it mentions. If it has EXECUTE, it may use all that is in those, and in any other that is `within_reach`.
const REACHED: &str = r"
    words AS (
        SELECT DISTINCT p.oid, pronamespace, word
        FROM pg_proc p, regexp_split_to_table(lower(concat(prosrc, ' ', proconfig, ' public')), '\W+') word
        WHERE pronamespace NOT IN ('pg_catalog'::regnamespace, 'information_schema'::regnamespace)),
    places (routine, home) AS (
        SELECT oid, pronamespace FROM words
        UNION SELECT w.oid, n.oid FROM words w JOIN pg_namespace n ON lower(substring(nspname FROM '\w+')) = word
        UNION SELECT w.oid, n.oid FROM words w, within_reach n WHERE word = 'execute'),
    named (class, object, home, word) AS (
        SELECT class, object, home, unnest(ARRAY[lower(substring(name FROM '\w+')), 'execute']) FROM (
            SELECT tableoid, oid, relnamespace, relname FROM pg_class WHERE relkind = 'v' OR relrowsecurity
            UNION ALL SELECT tableoid, oid, pronamespace, proname FROM pg_proc) o (class, object, home, name)),
    uses (class, object, used_class, used) AS (
        SELECT 'pg_class'::regclass::oid, ev_class, refclassid, refobjid
        FROM pg_rewrite w JOIN pg_depend ON (classid, objid) = (w.tableoid, w.oid) WHERE ev_class <> refobjid
        UNION ALL SELECT classid, objid, refclassid, refobjid FROM pg_depend
        WHERE classid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
        UNION ALL SELECT 'pg_proc'::regclass, routine, class, object
        FROM words JOIN places ON routine = oid JOIN named USING (home, word)),
    -- A view or a function lends its owner's rights to what it uses.
    steps AS MATERIALIZED (
        SELECT uses.*, CASE WHEN prosecdef THEN proowner END AS new_caller,
            CASE WHEN prosecdef THEN proowner WHEN NOT coalesce((
                SELECT option_value::bool FROM pg_options_to_table(reloptions) WHERE option_name = 'security_invoker'), false)
            THEN relowner END AS new_reader, relkind
        FROM uses LEFT JOIN pg_class c ON (c.tableoid, c.oid) = (class, object)
        LEFT JOIN pg_proc p ON (p.tableoid, p.oid) = (class, object)),
    reached (origin, class, object, caller, reader) AS (
        SELECT oid, tableoid, oid, relowner, relowner FROM pg_class
        WHERE relkind = 'm' AND (EXISTS (SELECT FROM pg_class WHERE relrowsecurity) OR EXISTS (TABLE asking))
      UNION
        SELECT origin, used_class, used, coalesce(new_caller, caller), coalesce(new_reader, caller)
        FROM reached JOIN steps USING (class, object) WHERE object = origin OR relkind IS DISTINCT FROM 'm')";

pub struct Precaution {
    pub schema: String,
    /// As a dump would write it. Empty if there is none, so that the object must be refused.
    pub sql: String,
    pub reason: String,
}

/// Those of the whole database. Unless it `is_whole` in the cluster too, no schema there can reach another.
/// Revoking does not guard a trigger's function, which fires without `EXECUTE`.
pub async fn precautions(source: &Connection<'_>, is_whole: bool) -> Result<Vec<Precaution>> {
    let select = format!(
        "WITH RECURSIVE of_users AS (SELECT oid FROM pg_namespace WHERE {IS_USERS}),
         within_reach AS (SELECT oid FROM of_users WHERE {is_whole}), {ASKING}, {REACHED}
         SELECT nspname, sql, reason FROM (
             SELECT oid, pronamespace, format('REVOKE ALL ON ROUTINE %s FROM PUBLIC', oid::regprocedure),
                 format('calling %I will take GRANT EXECUTE', proname)
             FROM pg_proc WHERE prosecdef OR NOT has_function_privilege('public', oid, 'EXECUTE')
           UNION
             SELECT oid, pronamespace, format('ALTER FUNCTION %s SECURITY INVOKER', oid::regprocedure),
                 format('the trigger function %I will use its writer''s rights', proname)
             FROM pg_proc WHERE prosecdef AND prorettype = 'trigger'::regtype
                 AND proowner NOT IN (SELECT oid FROM pg_roles WHERE rolsuper)
           UNION
             SELECT v.oid, v.relnamespace, format('ALTER VIEW %s SET (security_invoker = true)', v.oid::regclass),
                 format('row security binds the owner of %I, so it will use its reader''s rights', v.relname)
             FROM pg_class t
             JOIN pg_depend d ON (refclassid, refobjid, classid) = (t.tableoid, t.oid, 'pg_rewrite'::regclass)
             JOIN pg_rewrite w ON w.oid = d.objid
             JOIN pg_class v ON v.oid = ev_class AND v.relkind = 'v'
             JOIN pg_roles r ON r.oid = v.relowner WHERE {BINDS}
           UNION
             SELECT v.oid, v.relnamespace, '',
                 format('row security hides rows of %I from %I, so refreshing it here would show them', t.relname, v.relname)
             FROM reached JOIN pg_class v ON v.oid = origin
             JOIN pg_class t ON (t.tableoid, t.oid) = (class, object)
             JOIN pg_roles r ON r.oid = reader WHERE {BINDS}
           UNION
             SELECT v.oid, v.relnamespace, '',
                 format('%I depends on who refreshes it, so it would get the importing role''s rows', v.relname)
             FROM reached JOIN asking USING (class, object) JOIN pg_class v ON v.oid = origin
         ) found (object, home, sql, reason) JOIN pg_namespace n ON n.oid = home
         WHERE {IS_USERS} AND {} ORDER BY 1, 2, 3",
        is_no_extensions("object")
    );
    let rows = source.query(&select).await?;
    Ok(rows
        .iter()
        .map(|row| Precaution { schema: row.exact(0), sql: row.exact(1), reason: row.text(2).to_string() })
        .collect())
}
