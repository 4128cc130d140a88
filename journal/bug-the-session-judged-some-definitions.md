# The session judged some definitions, and logged only those

Kind: bug. Area: security. Status: fixed.

An independent test of a3d88760, run by a model, found two faults. A role that could change a database's rows could not use TRUNCATE that was granted on a table, or CREATE on a schema.
And a DROP TABLE that was denied to a role with CONNECT, or inside DO, left no `denied` line.

Both came from a second check of definitions, in the session, which knew only the grants on databases and was the only one to tell the audit log.

That check is gone. The database judges every definition, and says in the detail of its error that a change was denied. The session logs that as it tells its client.
A denial that stored code catches has no line of its own, but its transaction has one for `by stored code`.

The tests are `what_is_granted_inside_adds_to_the_right_to_change_rows` and `each_denied_definition_has_one_line_in_the_audit_log`.
