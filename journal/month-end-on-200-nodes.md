# Month-end on 200 nodes, and where a restart of them all waits

Kind: check. Area: speed. Status: done.

## The question

After a restart of 200 nodes over 0.94 TB, the cluster ran at half speed for 30 s with nothing saturated. [The simulator does not show it](the-slow-restart-in-the-simulator.md),
and one machine has neither the disk nor the cores. Which is the cause: clients that crowd onto the first nodes to come back, groups that those nodes claim and must hand back,
pacing, or prefetching? And where do the 100 ms go by which a payment is slower than in the simulator?

A rehearsal on four machines, with each one's share of the data and the load, says how many cores the bucket's servers need.

The first run left a second question. Are the refusals after a restart a wave of aborts that feeds itself, or do slow voters keep starting new ones? That needs the 200 nodes, but little data.

The second run showed that the busiest databases' locks jam, with no aborts. The simulator does not jam in the same way, so a third run, as small, logs each refusal and tries two cures.

The last run asks whether the cure holds over 1 TB, through ten minutes and every fault. It also tries the breaking of waves again, now that the jam no longer hides its effect.

## The runs

All used `fleet` and `--profile quick`, with 200 nodes of two threads on 50 virtual machines of 4 cores, 40,000 databases, 60,000 tx/s and 18,000 connections. Each set of machines was different, and each row is one run.
Hosts withheld up to two thirds of a machine's time. Together they took 364 core-hours. Every answer was right, and every audit balanced, except that the second row was stopped before its audit.

| Set | Data | What differed | Caught up after a restart of all | Longest wait | Given up |
|---|---|---|---|---|---|
| 1 | 1 TB | Hot objects first. No pacing. Nodes wait for each other before they take clients | 49 s, but for one overloaded generator | 28 s | 0 |
| 1 | | They do not wait | Not in 30 s | 35 | 2,597 |
| 2 | 30 GB | Pacing as usual, and placement by strain | Not in 35 | 33 | 335 |
| 2 | | Waves are broken too | Not in 35 | 34 | 3,602 |
| 3 | 5 GB | Waves are not broken | 27 | 22 | 0 |
| 3 | | [Every waiting write passes](bug-first-locks-jammed-the-busiest-databases.md), and brief leaders do not count as slow. This ran first | **18** | 18 | 0 |
| 4 | 1 TB | `711e38e4` | **Not in 180** | 35 | 380,643 |
| 4 | | Waves are broken too | Not in 30 | Over 30 | 11,486 |
| 4 | | `711e38e4` on 192 nodes, without the two most starved machines | Not in 90 | 35 | 29,472 |

The aim was 30 s, 15 s and none. **No run met it.** The fourth set was worse than `83518944` had been, on other machines and with another generator. Its build was also the first with warm successors
and Zstandard for pages. We did not separate those from the machines. Its nodes logged up to 140,000 slow statements a minute.

![The restart of 200 nodes over 1 TB](plots/restart-of-200.svg)

At 90,000 tx/s that cluster committed 50,000, so we tried no higher rate. Nor did we try 4 TB: at 35 to 50 MB/s, a merchant of 110 GB alone loads for about 45 minutes.

## Where a restart waits

1. **Opening the databases is not the trouble.** Nodes accept clients after 3 s, and nine databases in ten are open after 8 to 11 s. Hardly any request queues for the bucket. So we did not build opening ahead of demand.
2. **Prefetching** filled the bucket's servers for as long as we watched. [That is mended](fetching-hot-objects-first.md).
3. **The busiest databases' locks jammed,** at half speed, with no aborts.
4. **Aborts multiply.** That is what is left.

## What is left

In the fourth set, payments aborted 3,000 to 9,000 times a second because of another abort, and mostly under 30 times a second for a cause of their own. That cause was nearly always a voter that had been silent for 200 ms.
In many seconds there was none, and in the third set one wave ran for three seconds without any. A write that keeps being rewound is refused after a second, and goes to the back of its client's queue.
It needs no restart: it began in a calm stage, when one machine's host withheld half of its time. The judge replaced none of that machine's nodes.

Things to try, in order: wait longer for a voter that has prepared than for a lock; replace a node whose silences keep aborting payments; and break waves as well.
Work takes no time in `sim forecast`, and it shows none of this, even at 12 ms a hop. It needs nodes that stall at random for 100 to 300 ms. [That was done later](holding-on-starved-machines.md).

## The 100 ms

In the first set's calm stage, 80% of payments took under 200 ms at their client's node, and 98.8% under 250. Generators that kept up saw a p99 of 277 to 293 ms, of which about 30 ms passed before they had sent.
At 60,000 tx/s about 145 cores were busy, and at 20,000 still 112, so most of the processor time does not follow the load. In a rehearsal, the tunnels took a fifth to a quarter of it on the nodes' machine, and about half on the bucket's.

## What we got wrong

- **We expected clients to crowd onto the first nodes.** The most at one node was 160 connections where nodes waited for each other, and 148 where they did not, against a mean of 90. All had started within a second or two. We dropped the wait.
- **We took the first set's refusals for one endless wave,** and had a shard that is rewound again and again grant no first locks for 150 ms. That is `766e2836`, and `a32f5602` takes it out. It shortened the aborts in the second set, from 12 s to 8,
  but the locks jammed afterwards. In the fourth set it did not stop them.
- **We then blamed brief payments that lock out of order** and count as slow. A log line showed only 2 and 13 of those in a run, so we dropped that change.
- **The first load failed,** because each generator but the first loaded many times its customers. The second found [a deadlock](bug-snapshots-held-every-turn-to-compress.md).
- Pacing stays. We never ran with and without it on the same machines.
