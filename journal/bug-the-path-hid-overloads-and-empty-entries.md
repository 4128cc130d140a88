# The catalogs along a path hid overloads and entries without relations

Kind: bug. Area: sql. Status: fixed.

**Found by** an independent test of [the catalogs along a path](bug-a-shared-table-was-not-visible.md), run by a model.

| Wrong answer | Cause | Fix |
|---|---|---|
| `pg_function_is_visible` was false behind any earlier function of that name, in one database too | It went by names | It goes by arguments too, and listings have them |
| A comparison with `current_schemas` left out a database that has no relation | Only those that have one were asked | A database is asked if it has what the query lists: functions, relations, types, or only a schema |
| A write or a definition printed a hidden table's `regclass` without its schema | Only reads were told the earlier entries' names | All are |

**Test.** "The catalogs show what the whole search path finds" in `answers/cases/across.sql`.

**Cost.** A count of `pg_namespace` along several databases now gets 0A000, as other counts do. A write that names a later entry and has `regclass` or its like reads each earlier entry first.
