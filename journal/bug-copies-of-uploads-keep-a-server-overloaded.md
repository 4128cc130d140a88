# Copies of uploads kept one server of the bucket overloaded

Kind: bug. Area: bucket. Status: fixed.

**How it showed.** Fifty nodes were [loading 4 TB](month-end-over-4-tb.md#loading) at 8.3 GB/s, onto 190 servers. The slowest took about 55 MB/s at best, and fell behind. The whole load then stood still for over four minutes, until we stopped it.
That server had up to 5,200 connections, and received 14 GB to store 2. Nothing was lost.

**The cause, as we read the code.** A transaction uploads six objects, so soon each of the 290 in flight waited for that server. A node whose other uploads have been prompt takes a late one for lost, after 1 to 5 s.
It sends a copy, and another after as long again, keeping four attempts at once: `bucket/src/flow/repeats.rs`. Nodes do become patient once a slow upload has ended without a copy's help, but here hardly any ended.
The server's kernel also ran short of memory for TCP, and some connections timed out. Raising that limit did not end the stall.

**What we did.** We limited that server to 80 connections and each node to 150 MB/s. The load then ran at 5 GB/s to its end.

**Fix.** A bulk transfer's first copy goes as before. Each further one waits twice as long as all before it, up to 5 s, and a node sends only one such copy in 5 s for each class.
Doubling alone would need a long cap to relieve the server, and an outage would outlast its cause by that much. Once any copy is answered promptly, the rest follow at once.

**Cost.** A transfer that is lost twice or more can wait up to 5 s for each further copy. The server still gets two attempts at each upload.

**Tests.** In `copies_of_uploads_do_not_keep_a_slow_server_overloaded`, 30 s of uploads left their server 286 s of copies, and now leave under 45. `uploads_that_were_lost_twice_follow_the_first_copy_that_gets_through` bounds the cost.
Both are in `bucket/tests/scheduler.rs`.
## It came back

In [the next load](where-the-time-goes.md#what-failed), a server received 9.9 GB to store 2.5. By our reading, the wait before a copy was at most 15 s however long uploads to that server were taking, and a late one was forgotten after 15 s.
One copy in 5 s from each of fifty nodes, at 8 MB, is also more than such a server carries.

**Second fix.** A transfer that ends late on its first attempt shows how far behind its server is. Bulk transfers to that prefix then get no copy for twice as long, or for as long as the narrowest link would take if that is less: `bucket/src/flow/patience.rs`.
A prompt transfer to the prefix ends that. So an upload that is really lost, on a server that was a minute behind, can wait two minutes. Logs, reads and takeovers are not affected.

In `a_server_that_is_far_behind_gets_each_upload_once`, an upload behind 40 s of others' work was sent seven times, and is now sent once.

**What is left.** A node's first uploads to such a server are still copied, until one has ended. The load of 4 TB has not been run again.
