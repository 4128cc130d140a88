# The busiest database's owner is replaced for being busy

Kind: bug. Area: failover. Status: fixed.

**How it showed.** In [the fourth run](holding-on-starved-machines.md#on-200-nodes), each of 200 machines of two cores had one node and one server of the bucket, over 1 TB. With no fault of ours, the cluster committed 54,800 of 60,000 tx/s
for 90 s, gave up 125,107 transactions, and left some database unanswered for 95 s. A pause, the loss of twenty nodes and a restart of all went as badly. Offered 120,000 tx/s, it committed 52,900. Every answer was right.

**The cause, as we read the logs.** The median machine was half idle, and none of the eight calm seconds that we looked at had an abort. But nodes were fenced 47 times, and two of them 18 and 14 times.
We followed one turn. The first was replaced as "paused most of the time", and the second took the busiest database over. Its machine then had no idle time, with 0.45 of a core withheld. It was given
its usual hundred databases back all the same, and was fenced five seconds after the takeover. A node without databases is prompt, so it passes probation in 8 s and is given them again.

So the judge takes an overloaded node for a limping one, and moves the overload. We did not run an earlier build on such machines, so we have not ruled out a regression.

**The fix.** A node whose timers are late also looks at its processor time. If its threads got over a fifth of the time, it is *swamped*. The judge then replaces it only for silence, or for a cut from the bucket.
It hands over 32 databases a second, however lately they came, and keeps only those that would swamp a peer too. No group goes home to it meanwhile, and one that left for load stays away.
Before, a strained node moved one group in 5 s, and none in its first 30 s.

The scheduler's busy time, which we had meant to use, cannot tell the two apart: it runs on while a process is stopped in the middle of its work.

**The test** is `one_database_swamps_its_owner`, with the mistakes `replace-the-swamped` and `swamped-keeps-all`. Work takes no time in the simulator, so the story holds the node's tasks back and counts that as processor time.

**Loading** took 246 s. The largest database went at 13 to 23 MB/s beside the others, and 50 alone, so tripling its transactions gained nothing. One of 110 GB would still take about 40 minutes.
