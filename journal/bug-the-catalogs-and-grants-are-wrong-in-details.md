# The catalogs and grants are wrong in some details

Kind: bug. Area: sql. Status: open.

These were listed as differences, in the manual or among [those of the regression scripts](reading-the-regression-scripts.md). Independent readings, by a model, called them wrong answers. None changes an application's rows.
We read each cause and built no fix. The tests are in `answers/open_bugs.rs`, and `known_differences.txt` holds each line to its present answer.

| What is wrong | Lines | Cause, and what a fix needs |
|---|---|---|
| The mode and object of a definition's lock | alter_table 480 488 496 | `pg_locks` shows it as a write. Each kind of definition would need PostgreSQL's mode |
| `relfilenode`, and a rebuilt index's oid and comment | alter_table 1742 1755 1921 1926 1943 1949 | A relation has one number for life. The catalog would have to store a second |
| `connoinherit` | indexing 668 | The catalog does not store whether a partition's key was attached or inherited |
| The table of a whole row in `RETURNING` | update 259 | Only columns carry their source |
| A grant on a type or a language is not checked | privileges 757 844 845 | The session answers it without asking the database |
| Closed catalogs can be queried | privileges 1402 | Only `has_table_privilege` knows which they are. Merchants' tools must be tried before they are closed |
| `proargtypes::regtype[]` counts from 1 | | Arrays have no lower bound |
| `(-1)::information_schema.cardinal_number` passes | | Those domains are only names for their base types |

## Differences that stay

| What | Lines | Why |
|---|---|---|
| `CONCURRENTLY` on a partitioned table, and `REINDEX` of one in a block | indexing 35 95 96 97 101; create_index 4497 4550 | Each does what it says. The last release's manual offers the first, so a migration may drop its index in the same way |
| A failed concurrent build leaves no invalid index | indexing 264 to 304, 882 883 | The manual promises that. `ONLY` is not the cause |
| `OWNER TO` a missing role warns | create_role 79; publication 819; security_label 22 | The manual promises that too, so that dumps load |
