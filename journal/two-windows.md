# Two windows, and no wait that a measurement can stretch

Kind: decision. Area: bucket. Status: current.

## The problem

[The first scheduler](flow-control.md) ended the collapse under load, but each stall since had got a rule of its own, and it still kept databases out:

| Fault | Story | Cause |
|---|---|---|
| One 3 s stall, and later one lost transfer of 6 MB | `an_upload_is_lost_after_a_stall`, `a_download_is_lost_after_a_stall` | The stall was learnt as the link's pace, and the request slept for minutes before its cap was asked |
| An outage of 2-8 s under four writers of 8 MB | `the_bucket_blips_under_large_writers` | The same, and the cap grew with the bytes in flight |

A new node also allowed itself 64 requests at once, which is 12,800 for 200 nodes. And only a request that had already been sent could be found slow, so a slow
sixth of the keys took one connection after another.

## What we built

- **One rule for every window.** An answer widens or narrows it by as much as it was early or late. There is a window of requests, and one of bytes for each direction.
  The log and the uploads share theirs: by Little's law, a late answer never narrows it below what the link would have carried in time.
- **Slow start.** A node begins with 8 requests and 1 MiB of downloads.
- **A bound of 5 s** on every wait that comes from a measurement. A transfer that was repeated gives no sample of the pace (Karn's rule). As in TCP, the time that it had waited
  until then still counts as a lower bound, or a link that had become slow would never be learnt. Page objects shrink to a third on a link that would take over 2.5 s for one.
- **A slow path.** A request that has had twice its time, while a later one of its size was prompt, moves to a second set of the same windows. Its key prefix follows it, until it is answered promptly.
- **A hedge needs only a prompt answer that came after the request was sent.** The old rule wanted one that was *sent* later. With a batch every 25 ms, a fifth of hedges lacked that when they fell due (modelled).
- **The larger a write, the sooner memory is full for it.** That one slope replaces the exception for light writers and the separate factor for loads.

Gone: the log's own window and its rule for heavy batches, twin hedges, the exception for light writers, the table of outstanding PUTs, serial numbers, the second estimate of pace,
the cap by an assumed narrowest link, and the budget's say over retries while others are answered. The crate is no shorter for it, because the slow path took what they gave:
about 2,400 lines before and after, where we had aimed at 1,700. About 1,100 of them are not flow control. Its named time constants went from six to five.

## Figures

| | Before | After | Command |
|---|---|---|---|
| A lost upload, a lost download, an outage: seeds that fail | 12, 12 and 3 of 12 | 0 of 16 each | `sim --story NAME --seeds 0..16` |
| `storm_on_a_finite_bucket`: seeds that fail | 1 of 100 | 0 of 130 | `sim --story NAME --seeds 1000..1130` |
| p99.9 of a PUT, when 0.5% take up to 1 s (simulated) | 160 ms, with two hedges each | 155 ms, with one | `cargo test -p bucket resends_cut -- --nocapture` |
| 400 connections load through 20 MB/s | 17.3 and 16.5 MB/s stored, 1.07 and 1.09 sent a byte | 15.5, 15.9 and 16.2 MB/s, 1.07-1.11 | `scale bulk --settle 0 --bandwidth 20MB --size 400MB`, or less |
| The link cut to a tenth: tx/s of 2,000 | 273 | 241, and 607 on a wider cut | `scale squeeze --nodes 4 --rate 2000 --duration 20s` |

The last two rows are of the first commit of this work, on 32 cores with about 100 runnable threads, so they need measuring again. Payments' p99 beside the load was 304-2,378 ms against 323-626,
and nearly all of the excess fell in the two seconds in which the loaders start. In four short runs one after another, the old nodes gave 397 and 626 ms and the new 304 and 418.
One of the two squeezes cost three leases, in the second in which the link came back. We take that for a stall that was judged after its cause had gone, and a peer must now do better twice.

## We could not do without the rate limit

We tried a window alone, which stopped widening at 12% of 503s (`a201401`). Then we let bulk work pause in its slots as well ("Let bulk work pause in its slots while the bucket throttles us").
Both passed the scheduler's tests. On eight real nodes, with `scale squeeze --rate 2000 --to-requests 150 --duration 16s`:

| | 503s a second | Writes refused, with overdrafts | Longest outage |
|---|---:|---:|---:|
| The first scheduler | 8-20 | 37 | 1.2 s |
| A window and pauses | 11-394 | 5,613 | 6.2 s |
| The rate limit again | 3-46 | 27 | 1.2 s |

One slot sends twenty requests a second, and each class has several in reserve. The first entry had said as much. The limit's floor went from 6 a second to 4, because at a share of 19 it had 30% refused.

## What else we got wrong

- **Stragglers cannot be told by the 90th percentile,** which a slow sixth raises. Healthy keys then took 99 s in `a_slow_sixth_of_the_keys_neither_fills_the_window_nor_narrows_it`.
  The bar now comes from the least latency, and they take 6 s.
- **Forgiving a slow prefix after a while** flooded its server again. Now one request a second passes the slow path's window instead.
- **Counting late answers, and not their bytes,** let small batches hide a full link, so heavy ones were hedged (`an_overload_ends_with_its_trigger` seed 12, `storm_on_a_finite_bucket` seed 1032).
- **Probes backed off during an outage,** and the longer gap outlived it (`the_bucket_blips_under_large_writers` seed 2). They now back off only while other requests are answered.
- **Uploads cannot start slowly.** With 1 MiB, `a_crowd_of_loaders_finds_the_link_narrow` failed in 48 seeds of 60: loaders timed out in the writers' queue. That window starts at 4 MiB, as before.

## Left

- When small requests are answered but no transfer ends promptly, a class repeats one after 5, 10 and then every 20 s. That is a fixed backoff, but it is longer than the bound.
- Segments and manifests are not cut into pieces.
- After a sudden cut, small repeats still open about 45 connections a node, and a database can wait out the whole of a 20 s squeeze, as it did before.
- The slow start and the slow path have been tested on one scheduler, and not on 200 nodes. Month-end with a slow tail has not been measured again.

## Why a database can wait out a squeeze

We sampled `bucketbound status` through `scale squeeze --duration 40s`, and logged every large batch. In the half second before a node notices the cut, its writers fill one batch of 90-175 kB. That
batch has one connection of about 60, so it moves at 4-7 kB/s. Until it lands, the node's log can go no further, and the node refuses everything. Its peers do no better at a trial, so it is not replaced.
Half of those connections are copies of segments.

| Tried, one run each on a crowded machine | Longest outage |
|---|---:|
| Nothing | 33 s |
| At most two copies of a transfer in flight | 33 s |
| Closing the window of uploads once the log is 1.5 s behind, as TCP does after a timeout | 41 s |
| Sending a batch of 16 KiB without waiting for the widened gap. Nothing gave 27 and 33 s beside it | 31 s |

We kept none. The second came from a wrong guess, that the batch is formed when the log first catches up. With the third, batches of 110 kB still formed while all 16 positions were in flight.
The cure is probably to cut a large batch into several positions, which we have not built.

## Votes on a bucket that fails one request in three

`cargo run -p sim -- --story storm_of_large_transactions --seeds 1000..7400` failed in 7 seeds: a payment waited 20 s, with no node at fault. In those that we read, every write was uploaded
outside the log, and the bucket failed or throttled 15 to 45% of requests. An earlier build had passed 4,000 of those seeds, and we did not find one change to blame. Each row is one sweep.

| | Seeds that failed |
|---|---:|
| As it was | 7 |
| **Learn no limit on connections from fewer than 16** | Not swept alone. The rows below have it |
| Upload before the append while requests fail | 6 |
| Three times the least rate | 5 |
| **A tiny load does not hasten its snapshot.** The rows below have it | 4 |
| **A prepare that was rewound behind an upload is run again,** and not refused as if we were fenced. The rows below have it | 5 |
| Three times the vote deadline while requests need retries, and a judge that abstains for 4 s | 1 |
| The same, and upload before the append | 2, now for want of locks |
| Five times the deadline (`d1b9622`) | 0. But after a brief cut bystanders stalled for 2.3 s, and `the_stall_is_short_whichever_node_fails` failed |
| **Five times, while a voter's own log may lag no longer than usual** | **1: seed 6596** |
| The same, allowing it half as much again | 3 |

The factor was fitted to these seeds, and seed 6596 still failed. We kept the row that holds the bystanders' second. The cause was [found later](bad-luck-is-not-congestion.md), and was none of these.
