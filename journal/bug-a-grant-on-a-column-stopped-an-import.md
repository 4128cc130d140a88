# A grant on a column stopped an import's cutover

Kind: bug. Area: operations. Status: fixed.

It was a lead from an independent test of the tools, run by a model. `import --follow` would neither resume nor cut over after such a grant, and the database had to be loaded again.

It took a new `xmin` in `pg_attribute` for an alteration, since nothing else shows `ALTER TYPE ... USING` to the same type. But that also gives the table a new file.
So a new `xmin` now counts only if the file, or something that is declared of the columns, has changed too. A grant together with a TRUNCATE or VACUUM FULL still counts.

The test is `a_grant_on_a_column_stops_neither_a_resumption_nor_the_cutover`.
