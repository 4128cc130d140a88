# Stored code asks its session

Kind: decision. Area: sql. Status: current.

[Stored code](stored-code.md) runs at the owner, and a session's state is at the gateway. [Real triggers and functions](thirty-five-applications.md) need that state: they log the query and the client's address,
change settings, call `lastval()` and make temporary tables. A plain `UPDATE` does not show that its trigger will.

So the engine fails with a question (`sql/src/asking.rs`), and the session sends the transaction again with what was missing (`front/src/session/asked.rs`). The session remembers the question, so it is asked once.
The answer travels in the statement, and a replay gives the same result.

The price is one 40001, if the first question comes after the transaction has shown its client something. We weighed two other designs and built neither. Sending everything always would slow the statements that need nothing.
Looking through the bodies beforehand cannot see through `EXECUTE`.

A database may ask little of a session that is connected to another, since that session serves other merchants too.

## Two leaks of rights

[An earlier check](the-check-of-rights-and-streams.md) left both open.

| Leak | Cause | Now |
|---|---|---|
| For a caller with `CREATE`, a demoted owner's views, functions and triggers kept its rights | Such a caller was spared the lookup of owners | The engine asks for it on meeting a borrowed right |
| A restored dump gave a dropped role's grants to a later role of its name | Catalogs showed the name that the database had noted | They leave such grants out, and show such an owner as `pg_dropped_role` |

The tests are in `front/tests/front/privileges.rs` and `asked.rs`. We did not run them without the fixes.

## What a reviewer found

| Finding | Now |
|---|---|
| A deferred trigger missed what stored code had set, and could log the previous actor | `Owed` keeps those settings |
| A setting that a procedure had committed was lost if an error came later | The session takes it on at each `COMMIT` |
| `current_setting('search_path')` passed over a function's own clause | Fixed |
| A second superuser's views and definer functions were recorded as `postgres`'s, and outlived its demotion | They are its own |
| A merchant's trigger could read all sessions' statements, if the platform's statement read `pg_locks` | Only the client's own text is bound to the list. A check at run time would have missed views, policies and inlined functions |
| A statement's own `current_setting` misses a change by one of its functions | Refused at run time (`stored/steady.rs`). We do not imitate PostgreSQL, whose answer can depend on where its plan sorts |
| A released advisory lock can still refuse the same key in stored code | Open, and in the limits |
