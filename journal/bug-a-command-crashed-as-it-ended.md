# A command could crash as it ended

Kind: bug. Area: operations. Status: fixed.

**How it showed.** In the check of the promises, one command in about 1,500 did its work and then died of SIGSEGV. A node that had drained could do the same.

**The cause.** The fault was in `pthread_detach`, which reads a thread's descriptor after it has let the thread go. On exit we told the runtime's threads to stop, and detached them.
One that ended at that instant unmapped its stack, where the descriptor lies. The C library keeps small stacks mapped, so this came with the large stacks that deep statements need.

**The fix.** A thread of its own stops the runtime and joins its threads, and nobody waits for that one (`bucketbound/src/process.rs`). None of them is detached. It costs nothing.

**The test.** `a_node_exits_cleanly_although_its_threads_end_first`, in `operations/surroundings.rs`, widens that instant to 200 ms.

**The attack.** We widened that instant, and held each process up for 300 ms more as it exited. None crashed or panicked in 365 runs of `export`, `verify`, `status`, `query`, `migrate` and `backup`, or in 121 stops of a node
that was starting or had statements running. The commands detached one thread each, at their start: the log's, which never ends.
