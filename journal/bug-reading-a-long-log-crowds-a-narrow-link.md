# Reading a dead node's long log crowded everything else off a narrow link

Kind: bug. Area: bucket. Status: fixed.

**How it showed.** In `storm_on_a_finite_bucket` seed 1445, a write to a small database took over 2 s, more than ten seconds after a squeeze had ended. In seeds 20178 and 20747 the bulk writers starved.

**The cause.** A node died with 20 s of bulk loads in its log, on a link of 1 MB/s. Its successors read that in batches of 32 kB and in pieces of 64 KiB. Those counted as small requests, which wait for no window of bytes and are
repeated when they are slow. So each was sent up to four times, they took all 300 connections, and the batches of a live log were refused or answered late. That the log was so long is [another bug](bug-a-load-outran-its-segments-and-snapshots.md).

**The fix.** A read of over 16 KiB for a recovery or a takeover is a transfer. It waits for the window of downloads, and is not copied merely for being slow.

That alone would hurt a mass restart. Small reads fill the link there and close the window of downloads, so the busiest database would get one piece at a time. So such reads may always have one piece in flight for each small read.

We first tried only pieces of 65 KiB. No connection was refused, but the bulk writers starved: the tail was still read several times over, and the log was as long as before.

**What it cost.** A new node's window of downloads is 1 MiB, so on a wide link a log of many megabytes takes a few more round trips to read (reasoned, not measured).

**The tests.** The stories `a_long_log_is_read_over_a_narrow_link` and `a_long_tail_is_read_over_a_narrow_link`, of which 16 and 14 seeds in 16 fail without the fix. For the scheduler alone, `a_log_is_read_without_queueing_in_a_narrow_link`
and `a_long_log_gets_its_share_of_a_link_that_small_reads_fill`. Seed 1445 is an ordinary seed of the long storm again.
