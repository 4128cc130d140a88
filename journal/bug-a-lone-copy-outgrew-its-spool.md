# A lone COPY outgrew its spool

Kind: bug. Area: sql. Status: fixed.

Found by an independent test of the core, run by a model.

**How it showed.** A COPY of some tens of MB got 53400 with default settings. Its table had an AFTER row trigger, and wide defaults or a foreign key to a later row.

**Cause.** [Waiting rows go to disk](bug-a-row-trigger-limits-a-lone-copy.md), whole, once for each thing that they wait for. They counted against the default limit for sorts: four times the database as it was before the COPY.
And the spool of a trigger's own statement never gave its room back.

**Fix.** Unless `temp_file_limit` is set, spools have a limit of their own: 64 times the database, which grows with each spill. A spool that is closed gives its room back.
With no limit at all, a merchant with a small `max_size` and thousands of keys could fill a node's disk.

**Test.** `the_room_for_what_waits_grows_with_a_lone_copy`.
