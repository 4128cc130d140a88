# Restarts on a narrow bucket, and on one partition

Kind: bug. Area: failover. Status: open.

**`scale restart` still breaks promise 5,** in the rounds `twice` and `slow`, and on one partition. Its bucket carries 200 MB/s for 10 GB. A fraction of its size scales nodes, databases, data, rate, askers, bandwidth and connections alike.
All runs had `--warm-up 130s` and one of [these release builds](month-end-over-4-tb.md#the-runs). Every audit that was reached balanced.

| Size | Build and machine | Round | All had answered (s) | Longest outage (s) | Given up | Caught up (s) |
|---|---|---|---|---|---|---|
| A tenth | First, 5 cores each, two runs | `kept` | 9, 10 | 6, 6 | 0 | 12, 16 |
| | | `empty` | 14, 16 | 11, 21 | 0 | 41, 59 |
| | | `twice` | 16, 15 | 17, 16 | 0 | 41, 45 |
| | | `slow` | 13, 17 | 14, 21 | 0 | 50, 56. A third run had not in 105 |
| | | `empty`, with pipelines that read old rows | 11, 10 | 7, 6 | 0 | 13, 12 |
| | | `twice`, likewise | 17, 20 | 15, 19 | 0 | 21, 25 |
| A half | Second, 32 cores | `twice` | 21 | **36** | **4,482** | 98 |
| | | `slow` | 24 | Not reported | **About 500 a second** | **Not in 95, when we stopped it** |
| | Beside another run, which filled the caches' disk | `twice` | 28 | **67** | **79,049** | 124 |

The runs at a half had `--memory 384MiB --threads 2`. The full size was begun twice, and its bucket outgrew disks of 24 and 32 GB before the first kill. Two runs at a quarter were cut off by our own time limit.

At a half, the nodes took 10 to 11 s to accept connections, where five take just over 1 s. That is half of the load's queue of 20 s, and we have not looked into it.
**From about a minute after the kill, up to 1,500 tries a second were refused, in bursts,** and those were most of what was given up. Overdue snapshots begin then, but we have not shown that they are the cause.

## One partition

A new S3 bucket serves 5,500 GETs a second. A restart made about 26 for each database, mostly of a few kilobytes: 18 for pages, and 5 for segments. Worse, a node whose reads queue takes the link for full, and narrows each read to one page.

Now, while the bucket is limiting our rate, a miss fetches 128 KB for the disk to keep, and segments are read in blocks of that size, which databases share: `bucket/src/blocks.rs`. We did not measure the two apart.

| Build | Run | Result |
|---|---|---|
| First | A quarter, on 4 nodes, with `--one-partition=25` | After 60 s it committed under a tenth of the load, and fetched 4 MB/s |
| Second | A tenth, on 2 nodes, with `--one-partition=10`, on a busy machine | 2.3 GETs a database for pages, and 0.3 for segments. All had answered after 41 s, the longest outage was 62 s, and 19,723 were given up |
| Second | `--nodes 16 --size 3GB --one-partition`, beside another run | All had answered after 21 s. About 1,000 were given up, and the load was 14 s behind after 77 s, when the disk filled |

A fraction is too hard on it, since there are 4,096 groups to claim at any size.

`scale` also could not start on a machine whose outgoing ports begin at 16,384, since it chooses its own below 32,000.
