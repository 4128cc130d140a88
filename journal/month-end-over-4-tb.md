# Month-end on 200 nodes over 4 TB

Kind: check. Area: speed. Status: done.

## The questions

They were written before the machines were borrowed. One machine has neither the disk nor the cores for any of them.

1. Does a database of 110 GB load, and at a steady speed? The largest so far had 20.
2. Do 200 nodes over 4 TB keep each kind's p99 under 250 ms for ten minutes at 60,000 tx/s, with every answer right?
3. What do a pause, the loss of twenty nodes and a restart of all cost at that size?
4. At what rate does it miss, and what is the limit then?
5. Added after the fourth was answered: do 50 larger nodes on the same machines go further, since they send fewer packets?
6. On one quiet machine of 32 cores: does each round of `scale restart` keep promise 5, and on one partition?

## The runs

There were 256 virtual machines: 50 of 8 cores with four nodes each, 190 for the bucket, of which all but one had one core, and 16 of 5 cores for the generators. They took 775 core-hours.
[Another entry](figures-of-earlier-builds.md#200-nodes-over-4-tb) has the command and the tables. Both builds were `--release`:

- **The first** was `adc1d894` with the fixes to listings and to slow PUTs that are below. Its recorded profile was an old one.
- **The second** was a draft of `6f5a59c7`. It also [sends prepares early](sending-prepares-early.md), has a fresh profile, and judges failures sooner.

| Run | Build | Stages | How it ended |
|---|---|---|---|
| 0 | First | Calm, a restart of all, ten calm minutes, a pause, the loss of twenty | 52 million transactions, every answer right, the books balanced |
| 1 | First | 60,000 to 250,000 tx/s | 23 million, likewise |
| 2 | Second | Those of run 0 | **A server of the bucket filled its disk,** 90 s into the ten minutes. Another machine was then taken away with its data, so there was no audit |

So the fifth question was not answered, and the second build's ten minutes were not measured. The sixth has [its own entry](restarts-on-a-narrow-bucket.md).

### Loading

The largest merchant has 105 million old invoices, or 108 GB. Alone on its machine it loaded at a steady 100 MB/s, where earlier runs had 50. Two changes did that, and we did not separate them: a release build, and a second connection,
whose transaction runs while the last is being uploaded. Each goes on from `max(id)`, so a load can also be resumed. Eight nodes loaded the twelve largest for 13 minutes before we borrowed the other machines.
The rest went at 5 GB/s on 50 nodes. All of it took 34 minutes, with two stalls:

1. **Every listing of the heartbeats went to 48 servers.** Our stand-in for S3's partitions took `nodes/` for a prefix that might hold pages. Five slow servers drowned, and every node complained.
   The earlier runs on 200 nodes had the same bug with 16 servers, which may be part of what they showed. It cannot happen on a real bucket.
2. **[Copies of uploads kept one server overloaded.](bug-copies-of-uploads-keep-a-server-overloaded.md)** That can.

### Where a payment's time goes

The simulator's p99 is 205 ms for the first build's log and 194 for the second's, at this load for each node and 1.5 ms a hop. In ordinary seconds the real ones were about 230 and 208.
So the protocol's own waits are nine tenths of it: up to 60 ms for company, the slower of two logs' PUTs, and two copies of the decision.

**Over ten minutes the first build's p99 was 301 ms.** That follows the most processor time that a host withheld from any one of the nodes' machines, which was nearly always the same machine:

| Cores withheld, of 8 | Seconds | Median of their p99 (ms) | Seconds over 250 ms |
|---|---|---|---|
| Under 2 | 368 | 230 | 16 |
| 2 to 3 | 83 | 241 | 30 |
| Over 3 | 148 | 370 | 147 |

Four nodes of 200 take part in 4% of payments, so they decide the p99. They were too well for the judge, and not strained by their own load, so they kept their databases. No wave of aborts lasted, and 80 tries were refused in all.
**To try:** have a node shed its groups when its timers are far later than most others'.

### The restart

![The restart of 200 nodes over 4 TB](plots/restart-over-4-tb.svg)

Nothing commits for over 3 s. In an earlier run's logs, half a second of that was checks of the bucket, 1.3 s the nodes' greetings, and half a second the recovery of logs.
The load's queue grows to 5.5 s, and then drains at up to twice the offered rate. A transaction that is refused waits in it again, which is the longest wait: 12.5 s in run 0.

In run 2 it was 20.3 s. From 11 s on, one node's log lagged by up to 3 s, twice, while one server of the bucket had 2,500 connections. Some 16,000 tries were refused. We did not find out why that server stalled.

This was far better than [the last runs](holding-on-starved-machines.md). The machines had twice the cores, the bucket three times the servers, the build was a release, and the listings were mended. We cannot say what each gave.

### The highest rate

It kept up at 160,000 tx/s, and saturated near 182,000. The p99 already missed at 90,000, when three machines were short of two or three cores each.
At saturation the generators used under a core each, and a read took as long at one machine's nodes as at another's. The three busiest databases had the most slow statements, and the busiest machines used 6 of their 8 cores.
We infer that the limit is those databases' machines, whose tunnel carries every packet. The busiest database then had 5,000 tx/s, and takes 25,000 on one machine.

### A full disk

In run 2, one server of 190 refused all writes for ten minutes. Any database's snapshot may need it, and 1.2% of the transactions were given up, with some database out for the whole time. Nodes were fenced 40 times, to no purpose.
The other machine was lost in the same stage, so we cannot tell the two apart.

## What we got wrong

- **We sized the bucket for the data, and not for the runs.** They added 130 GB of history. A script was to move files to each machine's second disk. It had not on this one, and we did not check.
- **We waited eight minutes for a run that could no longer end,** which cost 90 core-hours.
- We spread each prefix's pages over 48 servers, where it had been 16, to even out the disks. That tripled the bug in listings.
