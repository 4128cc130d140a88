# A wave of moves stopped hundreds of databases together

Kind: bug. Area: ownership. Status: fixed.

**Found by** an independent test of e8630075, run by a model. Three of eight nodes stalled for 10 to 40 ms at a time, on a link with three times the room that the load took. The map struck them off, and payments between the other nodes' databases then waited for 2 s. The stalls alone never did that.

**The cause.** A node in a hurry had 128 to 512 shards on their way, counted by number. Each stopped first, and then uploaded up to 1 MiB. Their manifests queued behind each other in the scheduler, whose window of uploads begins at 4 MiB for each node, and what that let through shared the link with the logs.

**The fix** is one window of bytes for each giver, in `shard/handover/window.rs`. It replaces three ranges of shards at once, and the thresholds that chose between them.

- A group waits for room while it is still served. It counts for its unpublished changes, and 32 KiB for each shard.
- A wave begins with 1 MiB. Each handover moves the window by how early or late its slowest step was. The last manifest is allowed two round trips and the lease one and a half, as measured before the wave, so a node's own stalls do not slow its escape.
- A shard with over 128 KiB of changes gets a snapshot before it stops. That was 1 MiB.
- The last manifest passes other snapshots in the scheduler.

In the independent test, 317 groups then moved. The late nodes' databases waited up to 0.6 s, and the others' payments 0.5 s, on a crowded machine.

| What we tried or weighed | Result |
|---|---|
| A group keeps its whole share until it has moved | Too slow on a wide link: 5 of 15 large databases had left after 2 s, and `a_node_that_leaves_aborts_nothing_and_makes_few_transactions_late` failed. Its share now shrinks to what is left once its first snapshot is stored |
| Count the taker's fetches in the window too | Not built. They cross another node's link, and [the taker bounds them](bug-a-taker-outgrew-its-memory.md). Their lateness does count |
| Begin from the scheduler's estimate of the link | Not built. Small uploads make any link look wide |

**Cost.** A database with 128 KiB to 1 MiB of changes takes one more snapshot when it moves. On a narrow link a wave takes longer: some 40 databases with 300 KB of new rows each took 10 s to leave at 3 MB/s. A node that is shut down still begins no handover after 20 s, and leaves the rest to be claimed.
On a wide link the pause is as it was: in six runs of `sim forecast --fault leave`, the longest wait was 403 to 611 ms before, and 477 to 572 with the first draft.

**The test** is `a_wave_of_moves_on_a_narrow_link_stops_no_database_for_the_uploads_of_others`, in `sim/tests/handovers.rs`. These are the longest writes to the databases that move, their own commit included, over eight seeds at 3 or 5 MB/s:

| The leaving node has | With the window | Without it, one seed |
|---|---|---|
| Some 40 databases with up to 600 KB of new rows | 230 to 390 ms | 240 ms, since each has a snapshot first |
| Some 120 with up to 60 KB | 360 to 630 ms | 1,480 ms |
