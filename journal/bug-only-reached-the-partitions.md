# Definitions on partitions passed that PostgreSQL refuses

Kind: bug. Area: sql. Status: fixed.

They were [known differences](reading-the-regression-scripts.md). An independent reading of a3d88760, by a model, called them wrong answers.

**How it showed.** `ALTER TABLE ONLY parent DROP CONSTRAINT` dropped the check from every partition too. `ALTER CONSTRAINT` on a partition's inherited key succeeded, and changed nothing.
`pg_partition_ancestors` of an index gave no rows, and `pg_shdepend` was always empty.

**Cause.** A definition changes only the table that it names, and afterwards each partition is brought into line with its parent. So what cannot be done apart must be refused first, and that list was short.

**Fix.** We crossed 35 alterations with three levels, with and without `ONLY`, and compared the answer and the catalogs with PostgreSQL's. 19 of 210 differed, of which one is a bug of PostgreSQL 15.18. The rest now fail as there, or with 0A000.
An index has its ancestors, and `pg_shdepend` is refused.

`CREATE INDEX CONCURRENTLY` on a partitioned table is still taken, since the manual of a3d88760 says that it works. It builds the right index, in one piece.

**Tests.** `alterations_reach_the_partitions_that_they_do_in_postgres`, and `answers/cases/partition_trees.sql`.
