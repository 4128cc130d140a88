# Fewer bytes before a takeover, and a way round a slow server

Kind: decision. Area: failover. Status: current.

[The double restart had no margin, and the slow round missed the 30 s](restarts-on-a-narrow-bucket.md). The simulator showed both. A temporary line logged each request to the bucket.
We judge by the clients' longest queue, since it varies less than the outage. In `twice` a transaction is given up once that passes 22.6 s, and in `slow` from about 20 s.

## The double restart

`sim restart --percent 1 --rounds twice --down-millis 4000` waits for connections, and only 32 of its 40 were in use: 11 for pages, 8 for leases, 6 for logs, 5 for segments and 2 for manifests.
A node that was refused beside 12 connections took 11.25 for its limit, and so used 11.

| Change | Longest queue in seeds 0, 1 and 7 (s) | Kept |
|---|---|---|
| None | 20.9, 21.4, 21.8 | |
| One batch in each round trip, while reads wait for connections | 20.7, 20.6, 21.8 | No |
| That, and snapshots at a quarter of `snapshot_bytes` | 20.4, 21.5, 20.6 | No |
| The limit is rounded up | 20.4, 20.6, 19.6 | Yes |
| Fewer batches, rounding up, and answers held back only from a mean wait of 400 ms | 20.2, 19.7, 18.6 | No: we expect more refusals on a slow bucket |
| Fewer batches, rounding up, and Zstandard for segments below the top level | 19.9, 19.8, 18.5 | Yes, without the first |
| That, with blocks of 16 KB | 19.9, 20.9, 19.2 | No |

Always to round up left a log no connection, as `a_crowd_leaves_the_log_some_of_a_dozen_connections` showed. So a node does not while one of its writes is being turned away. The figures here are from before that.

Three seeds show little. With what is kept, CI's eight seeds and eight new ones had queues of 19.6 to 21.4 s and outages of 24.2 to 28.2 s, and gave nothing up.
CI's eight had had outages of 26.8 to 29.8 s. `the_month_end_gives_nothing_up_when_every_node_restarts_twice` is an ordinary test again.

## The slow round

Segments were up to nine tenths of what the slow server sent while databases were being opened. A log's segments lie under four prefixes, and nearly every takeover needs each segment.
And a dead log's tail, of up to a megabyte, took 3 to 6 s to upload there, while all of that log's databases waited.

- **A segment of 32 KiB to 16 MiB gets a spare** under the next prefix, from format 13, unless its own upload was late, or a recent one to that prefix. A takeover reads the spare if flow control has found the first prefix slow.
  Nothing relies on it: a lost segment is an error as before, and a spare that is missing or damaged is passed over. It is deleted with its segment, and one that lands late goes in the hourly sweep.
- **A tail of over 128 KiB is divided** among the four prefixes.

| `--rounds slow --down-millis 3000`, seeds 2 and 4 to 8 | Longest queue (s) |
|---|---|
| Before | 18.1, 15.4, **29.8, 26.0,** 11.0, 20.8 |
| Snapshots at a quarter of `snapshot_bytes`, and no spares | 16.8, 14.7, **25.9,** 18.3, 15.6, 16.5 |
| Zstandard, and no spares | 16.7, 12.1, **29.3, 24.5,** 11.5, 19.8 |
| Zstandard, and spares of merged segments only | 20.1, 14.1, **22.0, 24.3,** 20.7, 13.5 |
| Zstandard, spares of all, and less fetching ahead | 15.4, 13.4, **25.6,** 15.9, 11.7, 18.0 |

At 5% on seven nodes, four seeds had 15.7 to 18.5 s before, and 11.7 to 19.4 s with spares of all. Their worst outage fell from 27.3 s to 20.1.

What still misses on three nodes is bad luck with hashes. In seed 5, three of one log's four prefixes are slow. In others two of the three new logs lie on the slow server, which cannot carry them at that rate.
To carry no batches for a while after the takeovers did not help there. Left to try: a log that leaves a server which is only full.

With `--rounds twice,slow` on three nodes, seeds 0 to 5 had outages of 20.1, **50.8, 72.3,** 13.4, **36.4** and 19.7 s in the second round. That is worse than the 22.3 to 35.3 s recorded before, though seed 3 took 51.4 s on 72f09c61.
In the three that missed, every database had answered by 18 s, and the load then never caught up. Spares were still being sent to the slow server. They no longer are, and we have not run those seeds again.

## On real processes

Three alternate runs of each release build, without link-time optimisation, at half size on a quiet machine of 32 cores. Every answer was right, and no node was fenced.

```sh
bucketbound scale restart --nodes 25 --merchants 20000 --size 5GB --rate 15000 --askers 1000 --bandwidth 100MB --connection-limit 2000 \
    --warm-up 130s --rounds twice,slow --round-limit 110s --node-flags "--memory 1GiB --threads 2 --cache-size 512MiB"
```

| | a3d88760 | 6bb6b836 |
|---|---|---|
| `twice`: all had answered (s) | 21.7, 23.3, 19.4 | 19.6, 20.0, 18.9 |
| Longest outage (s) | **33.8, 43.2,** 26.9 | 27.3, 28.4, 27.3 |
| Given up | 46, 225, 1 | 110, 0, 0 |
| `slow`: all had answered (s) | 28.8, 22.6, 23.8 | 24.8, **30.2,** 28.7 |
| Longest outage (s) | **42.8, 40.7, 48.9** | **45.9, 51.6, 46.8** |
| Given up | 1,469, 1,261, 5,011 | 1,809, 2,712, 3,411 |
| Caught up (s) | 82, 70, 106 | Not in 110, not in 110, 103 |

**So `twice` kept the 30 s, and `slow` is no better than the last release,** which stores each batch only once. The spares' gain has shown only in the simulator.
There the round follows one on a full link, where few spares may have been stored. We did not count them. Two runs also had hundreds or thousands of retries a second as they ended, which the last release's did not.

At the full size, `scale restart --rounds twice --warm-up 130s --round-limit 110s` then ran three times on each build, alternately and in the same way. Nothing was given up, no node was fenced, and every audit passed.

| | a3d88760 | bf7107f3 |
|---|---|---|
| All had answered (s) | 16.7, 16.4, 16.0 | 15.5, 16.2, 16.0 |
| Longest outage (s) | 19.1, 19.1, 19.2 | 19.2, 22.8, 19.4 |
| Caught up (s) | 80, 77, 79 | 93, 91, 85 |

**Both builds keep the 30 s there, so these runs show no gain,** and the load catches up 15% later. The [run that took 36 s](runs-at-scale.md#restarting-every-node) came straight after another restart, as the expected failure's does. Neither that order nor `slow` was run again at this size.

**The cost** of the spares is one more PUT for each compaction of a busy log, about twice the uploads of segments, and their compression. No commit waits for any of it.

**The tests** are `takeovers_read_a_spare_in_place_of_a_slow_segment`, `a_spare_is_deleted_with_its_segment` and `only_a_long_tail_is_divided`. In a fifth of the storms, every segment has a spare.
