# After a restart of every node, refused transactions waited twice

Kind: bug. Area: ownership. Status: open.

**This is only partly fixed.** At the full size of `scale restart`, the longest outage fell from 22 s to 13 with empty disks, from 52 to 36 in `twice`, and from 112 to 62 in `slow`. That is [one run](runs-at-scale.md#restarting-every-node).

**Where the time goes.** A temporary line logged every request to the bucket, every takeover and every try that failed. No database waits long for its own takeover: most take under 2 s. It waits in the load's queue for a
connection, which is 13 to 25 s long. A takeover of over 4 s has its clients refused, and they wait in that queue again. So the aim is a short queue, and no refusal after the first seconds.

## The causes, and the fixes

| Cause | Fix | Test, in `crates/sim/tests/restarts.rs` |
|---|---|---|
| A connection that gets a prompt answer soon asks for a closed database, so the whole pool ends up queueing for takeovers. Each then waits for the pool's size over the rate of takeovers, which was about 4 s | While the platform's transactions wait long, its prompt answers are held back. The bucket stays as busy, and the wait is spread over all | `a_pool_of_connections_does_not_all_queue_for_takeovers` |
| The first nodes to start were recovery owners of every log, and each later node began on its share again. A hash also gave some nodes three logs | In a mass restart a node recovers its own last log. Others wait up to a second after the last node joined, to see whether it comes | `nodes_that_start_one_after_another_seldom_read_a_log_twice` |
| Each takeover began the wait for a snapshot afresh, so each round added to the logs. At a tenth of the size, a third restart read 180 MB where a first reads 55 | Changes keep their age. That restart then read 126 MB | `a_restart_does_not_put_a_snapshot_off` |
| A takeover that began before its log was sealed read 64 KiB of a manifest whose head is 7. That was half of all manifests' bytes, and it went before the logs that everyone was waiting for | The log comes first, and says where the head ends | `a_takeover_that_lists_its_manifest_reads_only_the_head` |
| Each earlier epoch cost a read of its lease and one of its witness | The witness counts where they differ, so the lease is read only if there is none | `a_takeover_reads_no_lease_of_the_epochs_that_it_replays` |
| Segments took up to a third of the slow server's uploads, and up to 9 s each | A prefix whose upload was late is avoided for a minute. This came after the run at full size | `segments_avoid_a_slow_server` |

**What they cost.** In the first minute after a mass restart, while takeovers queue, an answer to the platform can be held until its transaction is 2 s old. Tenants' answers, refusals and interactive transactions never are.
If every node comes back under a new id, recovery begins up to a second later. A replayed epoch that has no witness costs one more round trip. Overdue snapshots now fall into the time in which the load catches up, which took 8 or 9 s longer.

## What is left

[Logins now wait for the takeovers](opening-databases-before-logins.md), which has ended most of these refusals. The figures below are from before that.

- **Holding answers back only halves the refusals** in its test: 9 to 417 of 900 over 30 seeds, where there were 341 to 571 over ten. A takeover whose client has been refused stays in the queue, but no longer counts as a wait, which may be why.
- **`twice`.** The queue was 20 s long, and 276 tries were refused, all within 12 s of the first kill. The nodes that we looked at had a queue of 4 s, two of them behind 19 and 29 MB of a busy node's log. Two databases had no other transaction until after 30 s.
- **The busiest databases get no snapshot while the load catches up,** or none that ends. In the third round one node read over 130 MB of log, and its takeovers waited for up to 11 s. Letting the small ones pass would not shorten the longest wait, since the node has the same bytes to read.
- **`slow`.** The slow server's link was full for the first 45 s, and the queue was 25 s long. A transaction that is refused even once then passes 30 s, and some 4,300 were, in the first 20 s. Only fewer bytes would cure that: of that server's first 30 s, logs took 190 MB, pages 180 and manifests 80.
- **Catching up in `slow`.** Snapshots fill that server's uploads, beside the logs that lie on it. Those are only a few tenths of a second slow, so they [are not moved](bug-a-log-stayed-on-a-slow-server.md).

## Looked at, and not built

- **Refusing at once, in place of holding for 4 s.** It frees the pool, but shuffles the queue. A transaction that is refused just before its database opens still waits the whole queue after that.
- **Zstandard for pages, and for the lower levels of segments.** They would save about a tenth of the slow server's bytes, and cost every commit or every read from the disk.
