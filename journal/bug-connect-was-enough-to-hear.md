# CONNECT was enough to hear every notification

Kind: bug. Area: security. Status: fixed.

An independent test, run by a model, noticed that a role with only CONNECT heard all of a database's notifications. The manual says that hearing takes the right to read the database, and a trigger's notification often holds a row.

The check was written when every grant included SELECT, and asked only whether the role had one. It now asks for SELECT. LISTEN gives 42501 without it, and a listener on `postgres` does not hear that database.
PostgreSQL lets any role listen, so a worker that has only grants on tables must now poll, or be given SELECT on the database.

The tests are `a_role_that_may_only_connect_hears_nothing` and `a_role_that_may_only_connect_is_told_that_it_may_not_listen`.
