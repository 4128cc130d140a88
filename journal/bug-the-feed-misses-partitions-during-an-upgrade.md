# The feed misses partitions, and a renamed backlog, from before an upgrade is finished

Kind: bug. Area: history. Status: open.

An independent test of [that fix](bug-the-fleets-feed-left-out-published-tables.md), run by a model, found it. Rows are recorded with their lineage only from format 13 on, and a reader takes none for an empty one.
So the fleet's feed still leaves out a partition's rows that committed before `upgrade --finish`. A publication that is renamed afterwards skips what it had yet to send from before.

Format 12's reader should pass over the lineage, since it ignores what follows a description. Writing it in format 12 too would leave only what the last release itself recorded. That has not been tried beside that release.

It has no test, which would need a cluster that is still in format 12.
