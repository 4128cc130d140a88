# A backup that had lost an object was served wrongly, or spoiled by the next

Kind: bug. Area: history. Status: fixed.

**How it showed.** The test that loses each object in turn had never been given a backup's target, `cluster/key` or `cluster/format`. When it was:

| Lost | What happened | Fix |
|---|---|---|
| The newest record | The one before passed for the newest. Later runs failed, or used its epochs again. The manifests that were there then stayed, so the target held two moments, and half of a payment | Each record gets a copy before anything is installed, and either will do. If an older backup has only the mark of its installation, the record is named |
| A manifest | `verify` named it, but a node said that the database did not exist | The first node turns the record into a truncation point, which says what snapshots there must be, as a dead node's does |
| `cluster/key`, while nodes ran | The next node made a new key, and it and the others refused each other | It refuses to start, and names the key, if heartbeats still arrive |
| `cluster/format` | The next node stores it again, and tools name it until then | None needed |

The other kinds of key are `audit/` and probes, which no node reads, and staged manifests, which `operations/backup.rs` already loses and damages.

**Cost.** One more PUT for each backup, as large as its record. One PUT when a backup is first served. Two LISTs and a GET when a node starts, and 15 s at the first start after the key has been deleted in order to change it.

**Tests.** `whichever_object_a_backup_loses_it_serves_its_last_moment_or_names_the_object`, and `a_lost_key_is_replaced_only_when_no_node_runs_with_it_and_a_lost_format_at_once` in `operations`.
