# A node that could not be seen was taken for fenced

Kind: bug. Area: failover. Status: fixed.

Found by an independent test of e8630075, run by a model.

A node answered from an old copy of a shared database, and stored its values, in two ways.

- The bucket lost its heartbeat. `Members::observe` forgot a node that a listing lacked, so the recall neither asked it nor sealed its log.
- Its log was damaged. `Sharer::hear_from_all` took the failed recovery for a seal, but a damaged truncation point ends a recovery before its seals.

`SELECT now()` went by the same roster, and by the same failed recovery.

## Fix

**A node leaves the roster only after a listing has shown it marked as gone.** One that vanishes otherwise joins the dead, and is announced, recovered and removed like any other. A listing that lacks the reader itself ends that node, and gives nobody up.

**Whoever goes on without a log's contents calls `LogRecovery::stop`,** which fences the writer if the recovery fails. We read every caller of `recover`. Recalls, `now()` and the drop of a damaged database go on without the contents, and now share that call. A takeover fails with the recovery, and a retirement fenced already.

It costs nothing on a sound bucket. Beside a damaged log, each node's first recall or `now()` waits 1.2 s for leased reads to end.

## Tests

The stories `a_node_with_a_copy_of_a_shared_database_loses_its_heartbeat` and `a_zombie_with_a_damaged_log_keeps_its_copy_of_a_shared_database` catch the mistakes `forget-an-unlisted-node` and `take-damage-for-a-seal`.

## What is left

A node that never saw the heartbeat cannot miss it. That takes the loss of that object while its node is paused, and a restart of all the others meanwhile. The sleeper could then answer from its copy until its next listing. We found this by reading, and have not shown it. A second copy of each heartbeat would end it.
