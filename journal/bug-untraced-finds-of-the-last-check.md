# Finds of the last check that were not traced

Kind: bug. Area: testing. Status: open.

Independent tests of bf7107f3 and of the fixes after it, run by models, saw these. Most were seen once. No fix has been tried, and none has a test.

| What happened | Lead |
|---|---|
| A lost segment that held `pg_access` stopped every `DROP DATABASE` | |
| `backup --shallow` left a record that had been cut short, and `verify` then failed | Only a full run mends records |
| `import` refused an index whose function relies on the search path | |
| PostgreSQL's dumps of views with `interval '1' month`, or with a variadic call, were refused | The original views are accepted |
| A `GRANT` to 250 roles got 0A000, where 150 worked | |
| A `FOR UPDATE` over a range got 40001 when a matching row came during a later wait | |
| Open transactions got 40001 after clean stops, also between the two releases after `CREATE TABLE` or `NOTIFY` | |
| Rows went 31 minutes after `VACUUM FULL`, of 30 | The purge begins after 30 |
