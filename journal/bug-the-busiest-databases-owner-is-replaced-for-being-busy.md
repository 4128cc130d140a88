# The busiest database's owner is replaced for being busy

Kind: bug. Area: failover. Status: open.

**How it showed.** In [the fourth run](holding-on-starved-machines.md#on-200-nodes), each of 200 machines of two cores had one node and one server of the bucket, over 1 TB. With no fault of ours, the cluster committed 54,800 of 60,000 tx/s
for 90 s, gave up 125,107 transactions, and left some database unanswered for 95 s. A pause, the loss of twenty nodes and a restart of all went as badly. Offered 120,000 tx/s, it committed 52,900. Every answer was right.

**The cause, as we read the logs.** The median machine was half idle, and none of the eight calm seconds that we looked at had an abort. But nodes were fenced 47 times, and two of them 18 and 14 times.
We followed one turn. The first was replaced as "paused most of the time", and the second took the busiest database over. Its machine then had no idle time, with 0.45 of a core withheld. It was given
its usual hundred databases back all the same, and was fenced five seconds after the takeover. A node without databases is prompt, so it passes probation in 8 s and is given them again.

So the judge takes an overloaded node for a limping one, and moves the overload. We did not run an earlier build on such machines, so we have not ruled out a regression.

**To try.** Replace no node for limping while its own threads are that busy. Have it shed its other groups first, and give it none back. Until then, give each node four cores that it can use at need:
four nodes on a machine of four cores did not show this.

**Loading** took 246 s. The largest database went at 13 to 23 MB/s beside the others, and 50 alone, so tripling its transactions gained nothing. One of 110 GB would still take about 40 minutes.
