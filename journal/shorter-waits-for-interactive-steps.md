# An interactive step takes the earliest write that can confirm it

Kind: decision. Area: speed. Status: current.

## The problem

`bench --nodes 8 --rate 30000 --interactive` had a payments' p99 of 301, 301 and 420 ms, where the goal is 280. It took 740 µs a transaction, so the machine was nearly full.

Half a percent of that benchmark's payments are delivered twice at the same moment, and by estimate about as many meet another's lock by chance. So its p99 is that of a payment which has waited for a row,
and so five times for the bucket.

## What was built

| Change | What it should save, by estimate |
|---|---|
| A hurried batch leaves after 0.35 of the usual gap, and at most 6 ms. So only a busy log sends more | 5 ms of each wait for a log. PUTs may rise from 48 a thousand to 75 |
| A second database's read hurries its log. It never did, which a busy cluster hid | Up to 54 ms on a quiet cluster |
| A first read asks for its confirmation before it asks the sequencer, or fetches a page | One network round trip in four reads of ten |
| A waiter is confirmed by its holder's own entry, or by the next write, which carries that | 6 to 13 ms for each commit of a contended row |
| A lock holder's commit waits for no company on the link. The end of a reader's pin now does | Up to 3 ms, and one message in twenty |
| A joint snapshot looks at its coordinator's own shard last | Fewer second attempts |
| Rare paths' futures are boxed | Copying was 5% of the nodes' time |

**Only the fourth was timed, and the benchmark was not run again.** Most need 30,000 transactions a second, and the machine had a load of 60 to 150.
`sim/tests/interactive.rs` has too little load for them: its p99 was 290 ms, and 254 with leased reads, against 284 and 260 in a longer run before. Most of its slowest payments are in the first second, while clients log in and logs find their pace.

## Figures

Three real nodes, their bucket and the client shared three cores at a raised priority. Each cell has three runs.

| | Ours | Goal |
|---|---:|---:|
| 16 workers with SKIP LOCKED, jobs a second. `quick` profile, psycopg | 134 to 142 | 120 |
| The same with leased reads | 248 to 267 | 180 |
| `bench --merchants 3 --rate 1 --contenders 32`, commits a second. `quick` profile, before the waiter's change | 14.9 to 15.5 | PostgreSQL's 15.3 to 17.3 |
| The same with `--think 0s`, after it. A dev build | **16.8 to 18.0** | PostgreSQL's 18.7 to 19.1 |

No job was given out twice. The earlier 117 to 125 jobs were of a starved dev build, so the gain is probably not the code's.
PostgreSQL ran alternately, at READ COMMITTED. In the last row its clients waited up to 10.9 s, and ours 2.2 s.

On the simulator's clock, the waiter's change by itself took a contended row from 16.2 to 18.0. On real nodes we did not see that gain: with the third row's flags,
the dev build did 14.2, though it shared its cores with another run. A commit's write often comes just after another and waits out the gap, and a statement takes one more hop than PostgreSQL's.

## Readers that run step by step

An interactive commit across databases now hurries every part's log. Beside ten such readers, a writer's longest wait fell from 250 ms to 157 to 189 in six seeds, so that test has its bar of 250 ms again.
The writer makes 53 to 60% of the commits that it does alone. [Precedence](revising-answers.md) gave it two thirds, by holding the readers back.
It must wait for their decisions: otherwise a third client could see its write, and miss a reader's that came before it.

## SKIP LOCKED beside PostgreSQL

Seeds 191 and 269 of `the_same_statements_wait_fail_and_skip_as_in_postgres` differ, and the runs stopped at each. In both, one transaction has updated a row and then locked it FOR UPDATE.
Another's `FOR KEY SHARE SKIP LOCKED` then waits in PostgreSQL, probably as it follows the row's versions. We skip the row, as SKIP LOCKED is meant to, and keep it so.

## What is left

The profile of a dev build is flat: the engine has a fifth, the kernel a sixth, the scheduler a tenth. A transaction has six round trips with its client and five with an owner, where a whole one has one of each. So 220 µs is out of reach by tuning.

Not built: a leased read that does not wait for a listed prepare if its answer is the same without it. It must be the same on every version in between, which costs a run for each.
