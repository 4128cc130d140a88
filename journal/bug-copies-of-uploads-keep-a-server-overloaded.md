# Copies of uploads keep one server of the bucket overloaded

Kind: bug. Area: bucket. Status: open.

**How it showed.** Fifty nodes were [loading 4 TB](month-end-over-4-tb.md#loading) at 8.3 GB/s, onto 190 servers. The slowest took about 55 MB/s at best, and fell behind. The whole load then stood still for over four minutes, until we stopped it.
That server had up to 5,200 connections, and received 14 GB to store 2. Nothing was lost.

**The cause, as we read the code.** A transaction uploads six objects, so soon each of the 290 in flight waited for that server. A node whose other uploads have been prompt takes a late one for lost, after 1 to 5 s.
It sends a copy, and another after as long again, keeping four attempts at once: `bucket/src/flow/repeats.rs`. Nodes do become patient once a slow upload has ended without a copy's help, but here hardly any ended.
The server's kernel also ran short of memory for TCP, and some connections timed out. Raising that limit did not end the stall.

**What we did.** We limited that server to 80 connections and each node to 150 MB/s. The load then ran at 5 GB/s to its end.

**To try.** Double the wait before each further copy of one transfer, and keep two attempts, not four. That makes an outage of one prefix outlast its cause by longer, which the stories of stalls must bound.
