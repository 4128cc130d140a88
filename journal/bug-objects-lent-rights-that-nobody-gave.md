# Views and functions lent rights that nobody had given them

Kind: bug. Area: security. Status: fixed.

An independent test of a3d88760, run by a model, suspected three ways. Each could be shown.

| Way | Fix | Test |
|---|---|---|
| A dump gave a view or a function to a role that did not exist. It kept its restorer's rights, which pass row security | It goes to `pg_missing_role`, and uses the rights of whoever uses it | `what_a_dump_gives_to_a_missing_role_lends_nobodys_rights` |
| A merchant replaced a view or a function of `postgres`, or gave it one, and so passed FORCE ROW LEVEL SECURITY | Replacing takes it over, and giving is denied | `forced_row_security_is_not_passed_by_taking_over_a_view_or_a_function` |
| A SECURITY DEFINER function of 0.1.0 ran as `postgres` if one of its arguments was volatile. Otherwise it became part of its caller's query, and ran as that role | It always runs as its caller, as it did in 0.1.0. It can be told by its form, which no later build gives to such a function | `no_role_keeps_what_an_earlier_build_gave_it_by_mistake` |

## Options for a missing owner

| Option | Why not |
|---|---|
| 42704, as in PostgreSQL | Most dumps name an owner, and would no longer load. Where psql goes on after errors, the restorer stays the owner anyway |
| `pg_dropped_role`, which has no rights | Every such view would fail, for the administrator too |

A materialized view has no user whose rights could count. It is refreshed as whoever asks, and not at all in a database that has row security.

## DROP ROLE

It still succeeds for an owner. To refuse it, one statement would have to open every database. A dropped role's objects lend nothing and pass to no namesake, so nothing leaks.
