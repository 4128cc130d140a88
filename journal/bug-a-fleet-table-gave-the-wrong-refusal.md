# A fleet table gave 42803 and 40001 for what it does not support

Kind: bug. Area: sql. Status: fixed.

**Found by** an independent test of e8630075, run by a model, which read our own tests. A query that groups by the merchants' primary key got 42803, and the comparison with PostgreSQL excused every 42803 from a fleet table.
A transaction that read a fleet table too late got 40001 first, if its node had not met that table, and a test had been changed to expect it.

**Cause.** The rest of such a query sees only brought rows, which have no key. And an owner that meets a fleet table asks for a look-up, which a client hears as "run it again" if its session cannot go back.

**Fix.** A query that groups a fleet table is described before any rows are gathered, and that mistake becomes 0A000 with the reason. A question that can only be about a fleet table becomes the refusal that the second try would get.
Under a search path of several entries it may be about a later entry instead, and stays 40001. That takes a template which the node has seen stay in an ordinary table.

**Tests.** `generated_queries_of_fleet_tables_get_postgres_answers` excuses nothing now, and `a_copy_of_a_shared_database_is_read_as_by_default_and_a_fleet_table_comes_first` demands 0A000 at once again.

**Cost.** One more description of the rest, for the few grouped queries that the owners cannot reduce.
