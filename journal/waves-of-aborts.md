# A lock that outlives its version runs again

Kind: decision. Area: committing. Status: current.

## The problem

On 200 nodes at 60,000 tx/s, writes jammed for over 30 s, which breaks promise 5. Counters showed nine in ten prepares on the busiest database
being aborted, nearly all for building on another abort: see [separate-machines.md](separate-machines.md#the-busiest-databases-jam). We knew that aborts
spread. We did not know why they never stopped.

Call a shard *doomed* while its tip follows a prepare that will abort. A payment that touches a doomed shard dooms its other one. The news of
the abort takes the same paths as those payments, at the same speed, so each doomed spell should be shorter than the one that caused it.

One path breaks that. A payment locks a quiet shard, which is then rewound. Its coordinator does not know, prepares on the busy shard, and asks the quiet one to prepare.
That was refused, because the version had gone. So the busy shard was doomed for **a whole round trip, however short the quiet one's spell had been**.
With retries queueing, most locks are held, so most rewinds catch a holder, and the wave has no reason to end.

## Options

The story `a_wave_of_aborts_dies_out` has ten simulated nodes about 10 ms apart, 2,000 payments a second over 500 merchants, and kills the busiest's owner.
It is *jammed* if a payment is still waiting six seconds after the kill, and a second after it was due. These figures are simulated, with work that costs no time:

```sh
cargo run -p sim -- --story a_wave_of_aborts_dies_out --seeds 0..16
RUST_LOG=sim::stories::crowds=info cargo run -p sim -- --story a_wave_of_aborts_dies_out --seed 0    # counts the late
```

| Option | Commit | Jammed, of 16 | Payments over a second late, of 16,000: median (range) |
|---|---|---:|---|
| As it was | `cbcbd28` | 13 | |
| No first locks for 300 ms after a rewind | `27f76e1` | 0 | 583 (375-853) |
| Run the part again at its prepare | `0ff060a` | 0 | 559 (387-893) |
| **The same, and plan again when a shard proves busier** | `b19094c` | 0 | 157 (52-271) |
| Only plan again (`--broken no-second-run`) | `b19094c` | 13 | |

**The pause** and **the second run** do equally well here. We took the second run because it removes the cause. The pause has a constant that must exceed a round trip
that nobody knows, and it starves the payments of a shard that is often rewound.

The second run is safe because the lock has been held throughout: the shard has only lost versions that never committed, so the part sees what it would have seen
had they never been. Its vote carries its new answers. The coordinator has already told the other shards whether to keep their changes, so if the part
fails on just one of its two runs, it is refused as before. So is one that misses a page, or takes over a third of the time for votes.

A doomed spell shorter than a round trip can now pass only from busier shards to quieter ones, and so it ends. In a larger trial, of 40 nodes and 3,000 payments a
second, the second second after the kill had 7,170 aborts before the change and none after it.

**Not built.** Telling the coordinator at once that its lock is void would shorten the spell, but still abort the payment. Running a part again *after* its prepare, until it
has voted, would save more payments, but puts two prepares of one transaction in a log, and recovery would have to know.

## What was left was a convoy

With no aborts at all, the busiest merchant still waited up to six seconds. A shard's [heat](lock-order.md) starts from nothing at a new owner, so the backlog that arrives at a
takeover plans to lock it *first*. Hundreds then queued, each to hold it for a round trip. A cluster's first seconds under load did the same.

Now a request for a lock says how busy the shard is that its coordinator will lock last. If this shard has since proved busier, and others are waiting, the request is refused.
And a coordinator that finds the busiest shard to be another node's sends the payment back, to be coordinated there. It takes both. On 40 simulated nodes,
20 ms apart, refusing alone was worse than nothing, since the old coordinator still holds a remote lock for a round trip.

We tried better measures of heat in that trial too, with a scratch version of the story that we did not keep. Payments over 400 ms late, summed over eight runs at 12 ms:

| Second run only | And plan again | And a quicker first estimate | And a smoother one | And powers of two | Smoother, in powers of √2 |
|---:|---:|---:|---:|---:|---:|
| 51,336 | 30,980 | 30,563 | 29,577 | 27,649 | 28,454 |

Single runs ranged from 2,600 to 5,800, so only the first step is beyond noise. Raising a shard's heat with the length of its queue made a run at 20 ms collapse.

## What a second reader found

No wrong answer, but a hole in the cure and four in its tests.

- At first a part got no second run if it was too long to run inline. With half of the payments padded to 33 KB, one seed in six jammed again. Now such a part runs on a thread
  of its own, and none of 16 does. Refusing half of all second runs at random jammed 2 of 12, so **payments whose parts take over 200 ms can still feed a wave**, if they
  can come at such a rate.
- By a temporary counter, the storms hardly reached the new code: 121 second runs in 12,000 seeds. A version that pinned the first run's snapshot passed 4,000 of them. `storm_of_aborts` has 3,466 in 800 seeds,
  and catches that version in 27.
- Nothing tested a part that succeeds and then fails, nor planning again, and the story took "duplicate key" on trust after a plain 40001. Each rule now has a deliberate mistake. Planning again
  shows in refusals of a lock: 0-19 a run with it, and 68-562 without.

## On eight real nodes

Alternate runs on 32 cores of an AMD EPYC, three of each, of `bucketbound bench --nodes 8 --warm-up 3s`. `ce5be55` also has [fewer forced verdicts](forcing-storms.md) and [other lock queues](lock-order.md).
Payments' p99 in ms; every answer was right.

| | `34e8c1e` | `ce5be55` |
|---|---|---|
| Core-seconds that the machine waited for its host | 120, 39, 8 | 10, 13, 4 |
| `--rate 60000 --duration 40s` | 181, 180, 180 | 180, 179, 180 |
| Then 120,000 | **256**, 194, 192 | 197, 194, 193 |
| `--rate 60000 --fault kill@8s --duration 22s` | 492, 594, 560 | 440, 496, 472 |
| `--parties 10 --rate 60000 --duration 8s` | 203, **1,259**, 197 | 197, 197, 197 |

So on a quiet machine nothing is lost, and no gain is proved. One figure is worse, and we did not find out why: at 120,000, some database went a second unanswered in two new runs, and in only the noisiest old one.

An earlier comparison, with `b19094c`, without LTO and on a far noisier host that favoured the new build, had neither holding 120,000. The longest wait of a database was 15-17 s before and 4-10 s after.
The kill was worse then (803-934 ms against 514-681), which did not repeat.

## Wrong guesses

- We blamed the order of locks, and then the retries. Each makes a jam worse, and curing neither ended one.
- We had written that the news of an abort "must outrun" new work, and never worked out whether it does.
- The story's first run jammed before any fault, at any round trip. The simulator charges each poll to one clock, so forty nodes shared a processor. The story turns that off.

## What remains

A lock that is not a payment's last is held for a round trip, so a shard can be the quieter side of only about one payment per round trip. With peers 20 ms apart, the
second-busiest merchant of that trial could not keep up. Peers should be within a few milliseconds of each other.
