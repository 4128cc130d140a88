# A joint snapshot asks the sequencer, and takes no lock

Kind: decision. Area: committing. Status: current.

## The problem

A payment sent a statement at a time reads two balances and writes them back. We counted its waits for the bucket in the code:

| | Before | Now |
|---|---|---|
| Describe, after BEGIN | 1 | 0 |
| First read | 1, or 2 behind a prepare that had only begun | 1 |
| Second read, which moves both databases to one moment | 2: empty prepares, then their decision | 1 |
| COMMIT | 2 | 2 |

The story `each_style_waits_as_often_as_it_must` holds the right-hand column, on a bucket that takes exactly 150 ms.

## Options

1. *Take both tips under their locks, and record nothing.* Wrong. A tip can hold a payment that has not reached its other shard. A later write to our second shard is
   then acknowledged, a read of that other shard still misses the payment, and no order fits. `models/joint_snapshot.py tips-without-decision` prints it.
2. *Do that only when both tips are settled.* Right, but a busy database never is, and busy ones make the p99. Not built.
3. *Check that the answers are the same on every unsettled version.* It needs no sequencer, but every later statement would have to run on all those versions too. Not built.
4. *Check that the first answers are the same before and after the second read.* Wrong: money can leave and come back in between.
5. **Ask the sequencer what it has listed.** Listing is the one moment at which a transaction takes effect on all its shards, and everything listed is already durable.
   So what is left to wait for is one PUT that is in flight, beside the confirmations. Chosen.

Option 5 can lose a race, when a local write becomes durable during its three calls. It then tries again, and after four tries commits an empty transaction as before. We could have
made it certain by holding back the owner's acknowledgments meanwhile, but then readers would delay writers again. Statements no longer run under a snapshot's locks in any case.
Whole transactions that only read take the same path, so they wait once where they waited twice.

Our first idea of the order was to ask the sequencer first. The model refutes it (`sequencer-first`), but only with a third shard: on two it passed.

## Measured

```sh
bucketbound bench --nodes 8 --interactive --rate 10000 --duration 10s --warm-up 3s --patience 4s   # and --reads leased, or --postgres for --nodes 8
```

On an idle 32-core machine, old and new alternately, three runs each. The old build, 379f4b4, already has the log that acknowledges out of order. All answers were right.

| p50 / p99 in ms | Read | Write | Payment |
|---|---|---|---|
| 379f4b4 | 65 / 147-148 | 140 / 272-274 | 326 / 429-444 |
| Joint snapshots without locks, and first reads of the newest durable version | 54 / 89 | 122 / 199-201 | 240 / 306-309 |
| The same with [leased reads](leased-reads.md) | 2.6 / 85-86 | 77 / 169-171 | 143 / 258-259 |

PostgreSQL, serializable, on a log as slow and with 1,500 connections, committed 6,400-6,700 of the 10,000 a second, so its latency was only its queue.

The mix has 500 customers a merchant, so 0.4% of transactions are retried, and the p99 shows waits and not conflicts. With far fewer rows a retry would be in the p99.
Retries rose from 322-373 to 429-442 in 100,000, probably because a first read now sees an older version.

## The same rule for one shard

The newest durable version can hold a prepare that is still waiting for its other shard. So a transaction's first read, and a leased read, ask the sequencer too. That costs
a call whenever the shard has an undecided prepare, so a whole confirmed read does without: it waits for its confirmation anyway.

**Simulated**, with a throwaway story of the same mix on 8 nodes whose work takes no time, two seeds:

| p99 in ms | Read | Write | Payment |
|---|---|---|---|
| Newest durable version | 82 | 187-188 | 288-293 |
| Cut before the first unlisted prepare | 77-78 | 183-184 | 286-287 |
| Newest durable version, leased | 80 | 167-170 | 239 |
| Cut, leased | 56-59 | 154 | 223-229 |
