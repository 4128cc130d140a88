# A hung cache disk kept a node from starting

Kind: bug. Area: operations. Status: fixed.

**How it showed.** The check of the promises put a pipe in place of a file in a node's cache folder. The node never started, and logged nothing. We promise that a hung cache costs only time.

**The cause.** The cache's own files are opened on a thread that nobody waits for. But `node-id`, which lies beside them, was read and written on the way to starting, with no time limit.

**The fix.** That file gets a thread too, and two seconds. The node then warns, and takes its id from its address, just as when the file is lost (`bucketbound/src/node.rs`).

**What it costs.** If the disk is only that slow, and came from another address, its databases do not follow it until the next start.

**The test.** `the_cache_disk_hangs_before_the_node_starts`, in `operations/surroundings.rs`.
