# On a narrow link, a load outran its segments and snapshots

Kind: bug. Area: bucket. Status: fixed.

**How it showed.** `storm_on_a_finite_bucket` failed in seeds 1445, 20178, 20747 and 22563. In each, a node was shut down amid writes of 32 kB, on a link of 1 or 2 MB/s. It could not hand its database over in 25 s, and left
megabytes of log. In 22563 a small database then refused its writes for 2 s on the node that had replayed them. That node's log was idle, so we take it that its memory for changes was full.

**The cause.** What is logged crosses the link again in a segment, perhaps in a merge, and at the end of a manifest. The log goes first and took half of the link, and the rest shared one connection. So each segment and manifest
took longer than the last: 1.0, 1.3, 1.8 and 3.5 MB of segments in seed 20178. Only memory bounded that, and a node of 1 GiB has enough for minutes of the link. Killed after a minute of such a load, it kept its database out for over 20 s.

**The fix.** While uploads fill a window that late answers have narrowed, and for 3 s afterwards, writes of 8 to 64 KiB are spaced out to a quarter of the rate that one upload gets. Smaller ones go as before, and larger ones bypass the log.

We chose a rate and not a bound on the backlog, because one stuck segment would then stop such writes altogether. With a third of the rate, and only while the window was full, the load filled the link between two segments,
and 6 of the two stories' 400 seeds still failed.

**What it cost.** On a link of 1 MB/s such a load commits 200 kB/s, where it had 460 kB/s until memory was full. After one late upload on a wide link, it can be slowed for a few seconds.
Statements of under 8 KiB are not spaced, whatever they change, so memory is still the only bound on what they leave in the log.

**The tests.** The stories `an_owner_leaves_amid_a_load_on_a_narrow_link` and `an_owner_dies_after_a_long_load_on_a_narrow_link`. Every seed of 16 fails without the fix, and none of 200 with it.
`large_uploads_crowd_only_a_narrow_link` shows that a wide link is left alone.

**It came back,** in 5 of the first story's 200 seeds. We guessed that the window did not count as crowded, but it did, and counting more cases left seed 62 failing. The rate was stale: it is learnt as transfers end, and in seed 12 it
stood at 3.3 MB/s for 18 s on a link of 1 MB/s. Now a sounding that ended late caps it, at no less than 256 KiB/s. None of 200 seeds fails, nor with a floor of half or twice that.

**A fault of the test.** In seed 31704 a bulk writer got 57014. Its node's clock had run at fifteen times the speed for 55 of the statement's 60 s, and a jump cost it the other five, as documented. The recorded clients were already
excused for a timeout that had wholly passed on their node's clock. Now the bulk writers are too, and for both, a jump counts for up to 5 s.
A second reader found that sound.
