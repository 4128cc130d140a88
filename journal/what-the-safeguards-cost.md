# What the safeguards cost

Kind: decision. Area: speed. Status: current.

## The problem

Proofs, accounts, deadlines, fair turns, the bucket's scheduler and back-pressure all arrived on the hot path within hours, each measured alone or not at
all. Together they were allowed 3% of the main job's processor time. All figures here are measured. "Old" is `c31a4db`, run as
`--node-binary` under the new build's generator and bucket, in turn with the new nodes, on an otherwise idle 32-core EPYC unless it says otherwise.

At `4c5b3ff`, `bench --nodes 8 --rate 60000,120000 --duration 10s --warm-up 3s --patience 2s` cost 311, 316 and 305 µs at 60,000, against 274, 270 and 273.
At 120,000 it committed 85,000, 81,000 and 106,000, where the old nodes held two runs of three. Both were built without LTO, to save time.

## Finding it

No function stood out. Under callgrind, on two small nodes, the new code made about as many allocations as the old, and 4.3 timers a transaction where it had
made 2.4. As [before](cpu-per-transaction.md), the time goes in cache misses, and each safeguard touches a few more cold lines. So we looked for misses to remove, old or new.

| Change | Evidence | |
|---|---|---|
| **A thread uses the blocks that it freed last first** (`pages/src/vfs/recent.rs`) | 311 → 290 µs, with the old nodes at 275. Calls to mimalloc fell from 138 a transaction to 31 | The only large gain. One run, below |
| Timers of some seconds are moved on, and not set anew (`host/src/timers.rs`) | Timers and their lock were about 1.5% of the profile | Not measured alone |
| A session no longer searches its settings at every request | Under 1% of the profile | Not measured alone |

The three builds of the first row ran at the same time on a busy machine, each with `bench --nodes 3 --merchants 6000 --seed 5 --node-flags=--threads=2 --rate 4000 --duration 12s --warm-up 3s`.
We had once tried glibc's allocator in the same hope, and it was slower. The idea was right, and the allocator wrong.

**What misled us.** A build without LTO does not inline thread-locals, and showed 645 calls a transaction that a release does not make. And on a machine with
70 runnable threads, two copies of one binary, side by side, differed by 13% once they fell behind their load. So take the first row as a rough figure.

## Where that left us

At `48e2c0f`, in release builds, the medians of three runs are **3.5% dearer than the old at 60,000 tx/s, 9% at 120,000, and 11% with a slow tail**. The bar of 3% is
missed, though we cannot say how much of that is the accounts'. Both rates are carried as before. With a slow tail, the p99 of payments is worse in every pair, by 20 to 150 ms,
and that of reads and writes is not. We have not found why: the rules for hedging a record are the first place to look. [Every run](earlier-benchmarks.md#since-the-safeguards).

## Overload: goodput or prompt refusals

A refusal costs about 50 µs and a commit about 135 (a profile on a busy machine). Refusing twice the peak therefore takes some three quarters of the processor (modelled).
**No node can both commit 90% of its peak and promptly refuse the rest of three times as much.** We had not chosen, and could [end up doing nothing but refuse](overload.md#refusing-became-all-that-a-node-did).

`scale overload --search-from 10000 --duration 10s`, with the four builds side by side, each finding its own peak:

| Refusals for 16 clients let in | Let in to shards | Peak (tx/s) | Committed at three times that | Share of the peak | 40001 after (p50, ms) |
|---|---:|---|---|---|---|
| Old: 20, and any number after 500 ms | 16 | 14,884, 12,724, 14,201 | 7,226, 7,462, 10,718 | 49, 59, 75% | 507, 505, 465 |
| 8 (`48e2c0f`) | 16 | 12,336, 11,832, 11,526 | 10,658, 9,321, 13,014 | 86, 79, 113% | 815, 899, 656 |
| **8** | **32** | 12,428, 12,058, 12,786 | 11,848, 11,197, 13,230 | 95, 93, 103% | 733, 751, 602 |
| 4 | 32 | 12,117, 11,890, 13,263 | 12,385, 10,997, 13,862 | 102, 92, 105% | 838, 915, 751 |

We chose goodput, and the most refusals that still reach 90%. Letting more in at the shards' door moves the refusals to the clients' door, before any work has been forwarded.
The price is that about 60% of the excess never gets a connection, and waits in its client's pool until the client gives up. The new peaks are also about an eighth lower than
the old, which flatters the shares. The search is coarse, in steps of 30%.

## Left

- The processor time, and the payments' slow tail.
- A session could refuse before it scans, which might halve the cost. We did not try: a refused BEGIN must not let the rest of its pipeline commit piecemeal.
- The misses behind a finite bucket, which [runs-at-scale.md](runs-at-scale.md#more-than-it-can-carry) lists. The worst is a lease lost in one squeeze of three.
