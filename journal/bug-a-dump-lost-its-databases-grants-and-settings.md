# A dump lost its database's grants and settings

Kind: bug. Area: sql. Status: fixed.

**Found by** an independent test of the clients, run by a model. `pg_dump --create` ended well, but the restored database shut its merchant out, and had lost its time zone and its read-only setting.

**Cause.** Both are stored in `pg_access`. `pg_database.datacl` was always NULL, and `pg_db_role_setting` always empty.

**Fix.** The session sends them with a statement that may read them, from format 13 on. An administrator's come from its transaction. Any other role's come from the node's copy, so that merchants cannot load
`pg_access`, and are only its own grants and settings, and the settings of databases that it may read.

**What a dump cannot say.** pg_dump knows only CREATE, CONNECT and TEMPORARY on a database. Showing `SELECT` as CONNECT was rejected: restored here, that would let a reader use what `PUBLIC` may write.

**Cost.** An administrator's query that may read `datacl` also reads `pg_access`. One that wants only names does not.

**Tests.** `a_dump_that_creates_its_database_keeps_its_grants_and_settings` and `a_role_sees_only_its_own_grants_and_the_settings_that_bind_it`.

## A role's own limit came back as its ceiling

An independent test of that fix, run by a model, let a merchant escape its quota. The administrator restores a dump, and so a timeout that the merchant had chosen was stored as a ceiling, which overrode a lower one.
A dump now has `.chosen` after such a limit's name, which any role may store and which binds nobody. It sorts after the ceiling of the same name, whose `SET` would remove it. The test is `a_limit_that_a_role_chose_is_not_restored_as_its_ceiling`.

A grant of `SELECT` could travel as a setting too. That was not built: the server cannot see `--no-privileges`, so such a dump would give rights that its maker had asked to leave out.
