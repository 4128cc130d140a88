//! Keeps functions and views from lending the importer's rights.
//!
//! Owners and privileges are left behind, so whatever used its owner's rights at the source would use greater ones here.

use anyhow::Result;

use super::inventory::{IS_USERS, is_no_extensions};
use crate::client::Connection;

pub struct Precaution {
    pub schema: String,
    /// As a dump would write it. Empty if there is none, so that the object must be refused.
    pub sql: String,
    pub reason: String,
}

/// Those of the whole database. Revoking does not guard a trigger's function, which fires without `EXECUTE`.
pub async fn precautions(source: &Connection<'_>) -> Result<Vec<Precaution>> {
    let select = format!(
        "SELECT nspname, sql, reason FROM (
             SELECT oid, pronamespace, format('REVOKE ALL ON ROUTINE %s FROM PUBLIC', oid::regprocedure),
                 format('calling %I will take GRANT EXECUTE', proname)
             FROM pg_proc WHERE prosecdef OR NOT has_function_privilege('public', oid, 'EXECUTE')
           UNION
             SELECT oid, pronamespace, format('ALTER FUNCTION %s SECURITY INVOKER', oid::regprocedure),
                 format('the trigger function %I will use its writer''s rights', proname)
             FROM pg_proc WHERE prosecdef AND prorettype = 'trigger'::regtype
                 AND proowner NOT IN (SELECT oid FROM pg_roles WHERE rolsuper)
           UNION
             SELECT v.oid, v.relnamespace,
                 CASE v.relkind WHEN 'v' THEN format('ALTER VIEW %s SET (security_invoker = true)', v.oid::regclass) ELSE '' END,
                 format('row security binds the owner of %I, ', v.relname) || CASE v.relkind
                     WHEN 'v' THEN 'so it will use its reader''s rights' ELSE 'so refreshing it here would show hidden rows' END
             FROM pg_class t
             JOIN pg_depend d ON (refclassid, refobjid, classid) = (t.tableoid, t.oid, 'pg_rewrite'::regclass)
             JOIN pg_rewrite w ON w.oid = d.objid
             JOIN pg_class v ON v.oid = ev_class AND v.relkind IN ('v', 'm')
             JOIN pg_roles r ON r.oid = v.relowner
             WHERE t.relrowsecurity AND NOT (rolsuper OR rolbypassrls)
                 AND (t.relforcerowsecurity OR NOT pg_has_role(r.oid, t.relowner, 'USAGE'))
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
