# A node that was handed databases fetched all their pages at once

Kind: bug. Area: storage. Status: fixed.

**Found by** an independent test of e8630075, run by a model. A node of 256 MiB was handed about a gigabyte of databases that were being read, and took 670.

**The cause.** One shard's working set was bounded, but not their sum. Each fetch also kept its 4,096 pages, and the frames that they came from, until the last had arrived.

**The fix,** in `pages/src/working_set.rs`. Each request takes its bytes and its pages from the allowance that scans have for reading ahead, and waits while half of that is in use. It keeps no page outside the cache. Shards take turns.
The same node then took 87 MiB.

We did not queue in that allowance's semaphore. Scans only try it, and a waiter would have left them nothing.

**Cost.** A small taker warms more slowly: one of 256 MiB has 4 MB on its way.

**The test** is `many_working_sets_at_once_share_one_allowance`, in `pages/tests/working_set.rs`.
