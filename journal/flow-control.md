# One scheduler for the bucket, and writers who wait for it

Kind: decision. Area: bucket. Status: current.

The limits and the rules for repeats have since been [replaced](two-windows.md).

## The problem

We were fast only while the bucket was infinite. Behind a link of 20 MB/s, a load of 150 MB filled the link, stored 1.3 MB/s, and sent 27 bytes for
each one stored ([finite-bucket.md](finite-bucket.md), measured). The loop fed itself: a large PUT was judged overdue by an assumed 50 MB/s, was sent up
to four times, and made every other PUT later. Nothing bounded the bytes in flight, and nothing put the log before a snapshot. Each earlier stall had got a
throttle of its own, and none of them knew of the others.

## What we built

`bucket/src/flow` has the scheduler, and `node/src/owner/backpressure.rs` the writers' queue. [Large transactions](round-the-log.md) have their own entry.

- **Seven classes** share turns by weight, and each has a few requests reserved. The design had five. Recovery stands apart from takeovers because
  thousands of takeovers wait for one log, and heartbeats apart from commits because a queue of records must not cost a lease.
- **Five limits, all learnt.** Requests a second follow 503s. Requests in flight follow the latency of small requests. Bytes in flight are bounded for
  downloads, for uploads and for the log.
- **A repeat needs evidence:** a request that was sent later has come back in the usual time. With no evidence at all, each class sends one probe now and then.
- **Logs and records give way first.** One batch carries any amount, so each stream keeps to an eighth of the requests allowed.
- **Writers wait before they run,** by database in turn, and for a time in proportion to their size.

## The choices

**A rate as well as a window.** At 150 requests a second, eight nodes get 19 each, which at 50 ms is a window of one. Seven classes cannot share that, so
503s set a rate. Halving at each 503 would let a bucket that refuses one request in a hundred at random throttle us for good. So we allow what was lately
accepted, plus a margin that grows as refusals get rare. The price is that 20% of 503s at random look like a full bucket, and hold a node to about
50 requests a second (modelled).

**What tells that a link is full.** The design takes the latency of small requests for the probe. That works behind one queue, but where connections share a
link evenly, a small request hardly notices. What both have in common is the rate that each connection gets. So a transfer is late when it ran at under
8 MB/s. That is still an assumed rate, but it errs the safe way: when it is wrong we send less, down to one transfer for each class.

**We cannot see a transfer move.** The design calls a transfer late when it stops moving. Our S3 client does not report progress, and socket buffers would
hide megabytes of it. We judge a transfer by those that end instead. This is the weakest part: a lone upload that hangs is noticed only after a second or more.

**The budget is a fifth of the answers, not a tenth.** The first hedge goes with a twin, so a bucket with 5% of slow requests needs a tenth for those alone.
A failed heartbeat, log write or record is retried without credit, if others are being answered: the node stands still until it is through.

## What we got wrong

Each row is one run of `bucketbound scale squeeze`, which cuts the link to a tenth of what the load was using. The first had 8 nodes and 5,000 tx/s on an idle
machine, for 12 s. The others had `--nodes 4 --rate 2000`, for 20 or 30 s, in development builds on a busy one. A tenth of the commits is the bar.

| Build | Commits kept | Without any, at first | Connections |
|---|---:|---:|---:|
| One window for all uploads, of at least 256 KiB (`1190d44`) | 1% | Throughout | 1,127 |
| A window for the log alone, down to 4 KiB, and no writers while the log lags | 12% | 5 s | 420 |
| Windows widen slowly when latency is near its bar | 18% | 7 s | 465 |
| Hedges only after a *prompt* later answer, and the age of what is in flight widens the gap between batches (`4c5b3ff`) | 23% | 2 s | 161 |

Reads cost the link almost nothing, which is how the share can pass a tenth.

- **We sized the least window for bulk.** 256 KiB was seven seconds of that link.
- **"Overtaken" is no evidence on a shared link,** where a smaller request always overtakes a larger one. A node's saved-up hedges alone came to about four
  seconds of the link (modelled).
- **We deleted the rule that a lagging log writes less often,** taking the window to cover it. A window learns from answers, and after a sudden cut there
  are none for seconds. It is back, in the scheduler, and now serves records too.
- **An object of unknown size was taken for small.** In `storm_on_a_finite_bucket`, seed 1, a manifest of 500 KB was fetched eleven times at once. Listings
  give sizes, so now we pass them on. The same seed showed that a small cache fetched that manifest again for each page that it missed.
- **A write that kept missing paid a round trip for each page,** though each read brought a frame of seven. That starved the bulk writers in 3 seeds of 500 (104, 112, 311),
  with a cache too small to read ahead. Such a transaction now keeps the whole frame, and 700 seeds pass.
- **Every transfer in flight was called lost at the same moment,** after a cut (seeds 3 and 15). A node now repeats one, and waits twice as long for the next.
- **Reads that hung stopped writes.** A class had one reserve for both, so a node that could not read also stopped writing records, and others stalled for 2.4 s
  (the story that is now `a_sequencer_cannot_read`, seeds 13 and 14 at `5f3345d`). The bound that we had deleted kept the two apart for this very reason.
- **A lost upload was waited for six times as long as its neighbours took,** with all its database's writes behind it (seeds 30 and 70, later on). Once a later one has ended, twice is enough.
- **One slow upload set the pace for the next,** and a lost one then held its database for 36 and 49 s, which breaks promise 5 (`storm`, seeds 34478 and 30970 of 44,800, at `e3bc8bc`).
  The wait now has a cap: 4 s, and what a link of 512 KB/s would explain.
- **A long storm on a finite bucket failed again at `b609f8b`** (`sim --story storm_on_a_finite_bucket --seeds 1000..1480`: seeds 1166, 1198 and 1449, and 1434 after a first attempt).
  The repeat of a lost upload waited too long, and then for room that its own lost copy held. Heavy writers also filled the memory for roll-ups, so light ones waited behind them.
  Now a repeat keeps its room, a slow heavy batch narrows the window, and writes of up to 2 KiB pass heavier ones. These last changes have not been benchmarked.
- **A node's own pause counted as latency.** It then waited 30 s to repeat its first heartbeat, whose reply had been lost (`storm_with_chores`, seed 5784 at `d6c2b5e`). That wait is now 4 s at most.
  Three of these stalls were one mistake: a patience that was derived from a measurement, with no cap.
- **Twin hedges collide with each other,** and the loser then read the object back. That had always been so, and put `resends_cut_a_slow_tail` at 186 ms
  against its bar of 180 once the random draws had shifted. The read now races the twin's answer, and the figure is 160 ms.

## What became of each mechanism

| It was | Now |
|---|---|
| `Limited`: a fixed bound on connections, half for reads | The scheduler's bound on connections, with a reserve for each class |
| `linger`: losers ran on uncounted | They still run on, inside that bound |
| `Window`, one for each dead log | Gone. The Recovery class, and stragglers give up their room |
| `Throttle` for takeovers, with `is_prompt` | Gone. The Takeover class, oldest first |
| The page store's permits for demand reads, and for bulk reads | Gone. The Read, Bulk and Background classes |
| `Pace`: overdue at an assumed 50 MB/s | By the measured rate, and only on evidence |
| `Pace`: credit for copies | The one budget, which retries draw on too |
| `Pace`: every silent request repeated each second | One probe for each class. In a minute's outage, 100 writers made 318 attempts where they made 6,000 (simulated) |
| `Pace`: no copies for a second after a 503 | No hedges while there is a limit on the rate |
| The pacer's fourfold gap after a 503, and its gap by the log's lag | `batch_gap` |
| A log's lag, less 20 MB/s for its size | Plain lag, since nothing large is in a log |
| Writers polling for memory, all alike, for 2 s | The writers' queue |
| The pacer's wider gap for thin logs | Stays. It is about the bill |
| 64 log positions in flight | Stays. It bounds what a sealer must cover |
| 32 snapshots at once, 8 uploads for each, 64 reads for each load, 256 for a seal and for a walk, 4 warmers | Stay, as bounds on memory. The scheduler decides what is sent |
| 100 keys to a delete | Stays. S3 counts each key |
| Admission by the depth of the run queue | Stays. It is about processors |
| No new work at 2 s of lag, no heartbeat at 3 s, no prepares near the vote deadline | Stay. They are for a node that is cut off, which no flow control helps |
| Sounding the bucket, and an errand's patience | Stay, with the errands |

So ten are gone or merged, and the rest remain. Named time constants in `bucket` fell from 11 to 6, but several of the old ones live on as multiples of those.

## Left

- **With a slow tail, payments are slower than before,** at p99 285, 452 and 359 ms against 279, 268 and 265 (`d6c2b5e` and `c31a4db` in turn, `bench --nodes 8 --rate 60000 --slow-tail 0.5 --duration 12s`).
  We guessed that hedges missed their turn when the estimate moved. Mending that helped reads and writes by about 15 ms, and not payments. Next to look at: a record takes the
  gap before it once, where the log asks again, so a passing wide gap holds a whole record.
- **One squeeze in three cost a node its lease,** and a database 61 s. A node stopped renewing while its log lagged by 3 s, even if everything did. It no longer does, but we have
  not shown that this was the cause: our four runs of it afterwards were cut short by our own time limit.
- **Loaders still get 40001** at times, above all by INSERT. A large write waits at most 2 s for its database's lock, which is our guess at why.
- A bucket that suddenly answers in half a second looks like a queue until the baseline has followed it, which takes a few seconds. Writers wait meanwhile.
- On a link that stays too narrow, latency settles near a second, and not near the 400 ms that we aim for at first.
- Requests wait in our queue with no bound but that on clients' connections.
- The figures for whole clusters, old against new, are in [runs-at-scale.md](runs-at-scale.md#more-than-it-can-carry).
