# A backup across `upgrade --finish` kept the older format

Kind: bug. Area: operations. Status: fixed.

An independent test of the tools, run by a model, finished an upgrade while a backup was reading its target back. The target stayed in format 12, and a3d88760 then served what format 13 had stored.

A backup read its source's format once, long before it took its moment.

During an upgrade it now reads the format again after each moment, and fails if that has risen. The target keeps its last backup, and the next run raises it.
Raising it at once could have stopped older nodes that had begun to serve the target meanwhile.

The test is `a_backup_holds_no_moment_of_a_newer_format_than_its_own`.
