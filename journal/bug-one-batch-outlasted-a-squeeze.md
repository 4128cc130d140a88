# One batch of a log kept its databases out for much of a squeeze

Kind: bug. Area: bucket. Status: fixed.

**How it showed.** `scale squeeze` cuts the link to a tenth for a minute. The busiest node's databases went unanswered for 34 s, and in earlier runs for 61.

**The cause.** Writers were held back only once the log was about half a second behind. Until then they filled the one batch that could not yet be sent.
It had 481 kB, got one connection's share of the link, and took 32 s. A log can go no further than a window past a position that is not stored, so the node refused everything.

**The fix.** From when the log is late at all, which is about a quarter of a second, writers wait while the unsent batch holds 64 KiB (`Allowance::batch_bytes`).
The same run then had a longest outage of 10 s, and committed 1,792 tx/s in the squeeze against 1,887. Both ran beside over 100 runnable threads.
Behind one slow PUT, a busy node's writers now begin to wait a quarter of a second sooner.

**Not done.** On a link of a twenty-fifth, copies of the batches that were already in flight are most of the wait. Cutting a large batch into several positions
would bound it more tightly, but changes how entries become durable.

**The test.** The story `a_busy_nodes_link_is_cut_to_a_trickle`: the log is held up for 11 to 16 s, where it was 23 to 34.
