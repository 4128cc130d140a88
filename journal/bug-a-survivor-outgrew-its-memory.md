# A survivor replayed all the dead nodes' changes at once

Kind: bug. Area: failover. Status: fixed.

**Found by** an independent test of e8630075, run by a model. Eleven of twelve nodes of 512 MiB were killed, and each of 5,000 databases was read once. The last node took 1,030 MiB.

**The cause.** Writers wait while changes fill their share of the memory. Takeovers did not, and they replay many times faster than snapshots free.

**The fix,** in `node/src/shard/replays.rs`. A takeover with entries to read waits until the changes in memory, and those of the takeovers before it, leave room. It stops where the largest writes do, so small writes go on. It asks once by the log's index, and again when it has read its entries, since those may be compressed or name large uploads.
The same node then took 348 MiB, and every read was answered within 6.3 s.

To wait just before the replay would have been simpler. But a takeover goes on when its client has been refused, so thousands could then hold the entries that they had read.

**Cost.** None while the changes fit, as they do when the same nodes restart. Beyond that, takeovers go at the pace of snapshots, which is some 200 to 300 a second. If the bucket takes no snapshots, they wait until it does.

**The test** is `a_survivor_replays_no_more_changes_than_it_has_memory_for`, in `sim/tests/handovers.rs`.
