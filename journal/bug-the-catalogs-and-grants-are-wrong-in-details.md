# The catalogs and grants were wrong in some details

Kind: bug. Area: sql. Status: fixed.

These were listed as differences, in the manual or among [those of the regression scripts](reading-the-regression-scripts.md). Independent readings, by a model, called them wrong answers. None changes an application's rows.
The cases are in `answers/cases/catalog_details.sql`.

| What was wrong | Lines | Fix |
|---|---|---|
| The mode and object of a definition's lock | alter_table 480 488 496 | A definition also takes a lock that excludes nothing, and whose name says PostgreSQL's mode. Its real locks are as before, so no message changes. The mode takes the place of `RowExclusiveLock`, which PostgreSQL would show too after a write |
| `relfilenode` showed no rewrite | alter_table 1742 1755 1921 1926 1943 1949 | Naming it is refused, and in `*` it is NULL. A true answer needs PostgreSQL's rules for when it rewrites, and a change of the catalog at each `TRUNCATE`, which would end the sharing of plans. An index keeps its oid and comment when it is rebuilt. The scripts' refusals rose from 8,540 to 8,564 |
| `connoinherit` | indexing 668 | It goes by how a key was made. A table lists the keys that it has had attached or detached, from format 14 on. Those of earlier partitions still count as copies, since nothing recorded them |
| The table of a whole row in `RETURNING` | update 259 | We had blamed `RETURNING`. It was the brackets round the name |
| A grant on a type or a language was not checked | privileges 757 844 845 | It goes to the database, which checks it and stores nothing |
| Closed catalogs could be queried | privileges 1402 | They need a superuser, or a view of one's. `pg_subscription` stays open, as all but one of its columns are in PostgreSQL, and `pg_dump` reads it |
| `information_schema` named columns that were not granted | | It hides them, and the views, sequences and constraints of relations on which the role has nothing |
| `proargtypes::regtype[]` counted from 1 | | The binder remembers both that it holds types and where it begins. Its text is refused |
| `(-1)::information_schema.cardinal_number` passed | | The two domains that have checks make them |

## Differences that stay

| What | Lines | Why |
|---|---|---|
| `CONCURRENTLY` on a partitioned table, and `REINDEX` of one in a block | indexing 35 95 96 97 101; create_index 4497 4550 | Each does what it says. The last release's manual offers the first, so a migration may drop its index in the same way |
| A failed concurrent build leaves no invalid index | indexing 264 to 304, 882 883 | The manual promises that. `ONLY` is not the cause |
| `OWNER TO` a missing role warns | create_role 79; publication 819; security_label 22 | The manual promises that too, so that dumps load |
