# A position carries the batches that are still in flight

Kind: decision. Area: committing. Status: current.

## The problem

An entry is durable only when every earlier entry of its database is. A busy database has an entry in every batch, so each of its writes waited
for the slowest of five to ten PUTs. On a curve like S3's, payments' p99 was 259 ms. The only cure for a slow PUT was a second write to its key,
and on a bucket that answers that with 429 the p99 was 902 ms.

## What we built

Each position repeats, as they were encoded, the batches that no stored position is known to hold. A batch is durable when the first object that holds it lands.
Recovery uses a carried batch only where the batch's own position has a seal. The writer's memory has each batch once, so compaction is unchanged,
and a repeated prepare cannot lose its outcome.

**The window counts from the first batch that is stored nowhere.** We had expected that it must count from the first free position, and built that first.
It need not, if the sealer counts in the same way: a log ends 16 positions after the lowest seal whose batch no later position carries.
`models/wal.py` holds with that rule, and catches `end-at-carried-seal`, where only the writer has changed. The log runs up to 64 positions past a slow PUT, and a successor still needs about 16 seals.

## Each change by itself

`cargo run -p sim -- forecast --rate 5000 --seconds 15 --latency CURVE`: three nodes on the simulated clock, one seed. The figures are the p99 of writes and payments, in ms.
"One write" is `long-tail` with `--writes-per-key 1`. Each row adds to the one before.

| | 20-80 ms | `s3` | `long-tail` | One write |
|---|---|---|---|---|
| Before | 144, 163 | 229, 279 | 277, 321 | 878, 1157 |
| A refused hedge is not taken for throttling, and three stop the hedging | 143, 164 | 218, 262 | 272, 335 | 611, 728 |
| Carrying, with the window counted from the first free position | 130, 151 | 177, 203 | 123, 156 | 651, 715 |
| [A quicker sequencer](paying-for-the-right-puts.md) | 118, 140 | 163, 186 | | |
| The window counted from the first batch that is stored nowhere, and wider gaps | 121, 143 | 163, 187 | 154, 193 | 574, 625 |
| Three late PUTs mean a queue only if none was stored after them | | | 97, 123 | 400, 437 |
| One late PUT neither narrows the window of uploads nor stops the carrying; the sequencer's final pace | 126, 146 | 169, 193 | 103, 132 | 102, 128 |

The second row changes nothing in the first three columns, so they show how much runs differ. Two more seeds of the last cell gave 110, 135 and 105, 134.

On real processes, one run of a development build beside some 70 runnable threads gave 131, 174 and 222 ms for reads, writes and payments, with every answer right:
`bench --nodes 3 --merchants 500 --rate 2000 --duration 20s --latency long-tail --writes-per-key 1 --versioning`.

## What it costs

| | Before | After |
|---|---|---|
| Uploads at 20-80 ms, segments included | 1.6 to 1.9 MB/s | 4.4 |
| On `s3` | 1.9 | 5.8 |
| Two nodes at 7,500 tx/s each | 7.0 | 14.0 |
| Twenty nodes at 300 tx/s each | 2.4 | 2.9 |

We have not measured the processor time. A carried byte is copied, hashed and sent again, but its entry is not encoded again.
S3 does not charge for those bytes, and the objects are deleted within seconds. A position with what it carries is at most 60 KiB, so a node near its ceiling, whose batches are that large, carries nothing.
A damaged batch keeps only its own databases out, as before, unless it lies after the first seal: it may have carried that batch, so the log then waits for it.

## What failed

- **Carrying only batches that are 25 ms old** saved a quarter of the bytes at 20-80 ms, and lost three quarters of the gain: 140, 160.
- **Stretching the gaps behind a slow PUT,** to make 16 or 32 positions last, left "one write" at 532 to 715 ms.
- **Stopping when the window of uploads was full and narrow.** One segment did that now and then, and five seconds without carrying took one seed of four to 798 ms.
- **A link that is cut to 80 KB/s never recovered** (`a_busy_nodes_link_is_cut_to_a_trickle`, every seed). Each batch in flight was copied three times, because a heartbeat had overtaken it.
  That had been true before, and batches of 12 KB had hidden it. Now an upload of over 2 KiB is copied freely only once a later one of its size was prompt, and at most 256 KiB are carried at a time.
  That gave 18 to 22 s. The rest came from the wider gaps, which let writers in for longer, so batches that are sent while the log is late now count as unsent. The log is held up for 12 to 14 s, as it was.
- **Sets of positions were 64 bits,** which was enough for 16 in flight. With 64, the answer to a very late PUT could mark as stored a batch in flight that lay 64 past one that it carried.
  That batch was then acknowledged, and lost if the node died. No storm had found it; reading the change again did. The sets now have 128 bits, and `a_carrier_is_answered_late` steers into it.

## On a link with little to spare

We measured this last, and should have done so first. The same load needs 1.9 MB/s, or 4.4 with all that can be carried. Payments' p99 in ms, with `--bandwidth`:

| | 3 MB/s | 4 MB/s | 5 MB/s |
|---|---|---|---|
| Without carrying | 169 | | 165 |
| Stopping only when three PUTs are 240 ms late | 17,298 | | 574 |
| Also when twenty in a row take half as long again as the quickest, and 25 ms more. 15 s | 697 | 336 | 335 |
| Resuming bit by bit, over a minute. 70 s | 659 | 271 | 191 |
| **The quickest time may rise only during a rest.** 70 s | 258 | 196 | |

The rests grow fourfold, up to five minutes. So a link that is two thirds full without carrying is still slower for it, while a node finds that out.
The first time, when a load begins on such a link, falls in these runs' warm-up and is not counted.

## A longer first rest

`carrying_gives_way_on_a_narrow_link` failed once other changes had dealt its seed anew: payments' p99 was 293 ms, of 250. Nothing uploaded more than before. The tail lay in the run's last three seconds, when carrying had resumed far enough to fill the link again.

A log that has over half of its 256 KiB in flight when it meets a queue is probably the cause, so its first rest is now 20 s and not 5. Payments' p99 in ms, with `--rate 5000 --bandwidth 4MB`:

| | 28 seeds of 15 s | Over 250 | 3 seeds of 100 s |
|---|---|---|---|
| db2d051f | 194 to 283 | 1 | |
| Before | 197 to 293 | 2 | 227, 236, 249 |
| After | 164 to 175 | 0 | 200, 238, 275 |

**This only puts the second queue off, beyond the end of that test.** Over 100 s it shows no gain, and its worst run is worse. After a stall, a busy log on a wide link also goes 15 s longer without carrying, which we have not measured. It was taken out again.

## Finding the queue earlier

A log of each second showed the cause. As carrying resumed, the mean PUT rose from 52 to 85 ms, and four in five were slow for ten seconds. But one in five slipped through, so twenty in a row seldom came. Any segment or snapshot that began then met a full link.
Without a queue, a fifth to a half are slow, on each of our curves. Payments' p99 in ms, with `--rate 5000 --seconds 100 --bandwidth 4MB`, for seeds from 0 on:

| | Longer first rest | p99 |
|---|---|---|
| Twenty in a row, as above | Yes | 275, 238. With one more change to the log's bytes, 213 |
| Or 75% of about the last 64 | Yes | 205, 191, 195 |
| The same | No | 212, 215, 252, 297 |
| The same, and then half of what had been in flight, and 850 bytes more each second | No | 223, 339, 231 |
| Or 68% of about the last 48 | No | 210, and 181 for seed 2 |
| Or 72% of about the last 48 | No | 195, 191, 178, 206 |
| **The same, only while resuming** | No | 194, 203, 198 |

**Remembering the load was our guess, and it was worse:** the log then spends most of its time just below a full link, where every other upload makes a queue. A long rest and a short probe spend little time there.
The stricter sign counts only while a log resumes, since on the slowest curve it would now and then stop one that has met no queue.

**With less to spare, carrying is not the cause.** At 3 MB/s that p99 is 577 ms before this change, 889 after it, and 773 if carrying never resumes, one seed each. The slow seconds have nothing carried in flight, so segments and snapshots are crowding the log. That is an open bug.
