# An upgrade dropped the locks of partitions without a primary key

Kind: bug. Area: sql. Status: fixed.

An independent test of the operator's tools, run by a model, stopped an owner of format 12 beside a newer node. `SKIP LOCKED` then gave a held job to a second worker.

[An earlier fix](bug-locks-through-a-partition-miss-its-parents.md) had renamed such a row's lock, and a handover carries only hashes of names.

To choose the name by the active format would move the break to `upgrade --finish`. So a query of the parent always heeds both names, and takes both until the upgrade is finished. A replay keeps to the names that its first run took.

The former name and its test went [with format 12](no-node-writes-format-12.md).
