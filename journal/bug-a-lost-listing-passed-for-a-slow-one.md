# A lost listing passed for a slow one, and three smaller failures

Kind: bug. Area: failover. Status: fixed.

`./test` failed on cfd180f3 in these four ways, and in [a fifth](bug-a-slow-sealer-went-on-alone.md).

**Bystanders stalled for 1.7 s, of 1** (`the_stall_is_short_whichever_node_fails`, seed 9). The sequencer was cut from the bucket for a moment, and began to seal its own term. Its LIST and the hedge were lost.
We hold back further copies of a listing for 2.5 s, in case it is [only slow](bug-delete-markers-stopped-recovery.md#slow-listings). Meanwhile the node was well again and took payments, which queued behind its prepares in doubt.
Now a recovery's listing is not held back at first if our writes went unanswered too. Of 200 seeds, 9, 37, 80 and 170 had failed. **Seed 80 still does,** and took 1.09 s. We have not traced it.

**A database was out for 3.001 s, of 3** (`an_owner_is_cut_from_its_peers`, seed 5). The old owner still reached the bucket, and published a truncation point just before the sealer could, so the sealing began again.
The sealer's failed create has already read that point, so it now goes on from there, and saves a listing and a read. The point may be stale, which sealing has always had to allow for. A final point still counts only once a listing shows that it is the newest.
None of 400 seeds fails, but the margin is about a tenth of a second. Convicting sooner would give more, at the risk of replacing healthy nodes, and we did not try it.

**The mistake `serve-old-connections` was no longer caught.** The abandoned write arrived together with the end of its stream, and a lane now drops a write that has been canceled. A second story loses the hang-up, and catches the mistake.

**The audit told two clusters apart by `pg_stat_database`,** which had been refused until now. The difference was in the role's own row, whose totals grow with its own attempts.
The audit now leaves those totals out, as it does a session's own times, and still compares every other row whole.
