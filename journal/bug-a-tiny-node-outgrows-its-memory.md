# A tiny node outgrows its memory

Kind: bug. Area: storage. Status: open.

**This is open.**

**How it shows.** We promise that a node stays within `--memory` and a quarter, whatever that is. These are peak MiB of development builds, one run each, with each load after the one before:

| `--memory` | Allowed | One empty table | 40 INSERTs of 1 MB | Three of 30 MB | Four COPYs of 54 MB at once |
|---|---:|---:|---:|---:|---:|
| 32 MiB | 40 | **48** | **70** | **106** | **184** |
| 64 MiB | 80 | 49 | **82** | **102** | **196** |
| 128 MiB | 160 | 48 | 95 | 128 | **193** |

At 192 MiB, [COPYs of scattered keys](bug-a-spilling-copy-kept-unchanged-pages.md) took 237 to 246, of 240. No node died.

**The cause.** Some 45 MiB are the program's own code, which the system can drop and read again, but which counts as resident. Each thread has half-used pages of its own. And the pools stop shrinking at those of a node
of 192 MiB (`node/src/budget.rs`), since smaller ones would refuse everyday statements.

**What we tried.** At 192 MiB, having the allocator take back no pages and collect ten times as often left 247. At 32 MiB no budget can help, since the code alone is more than is allowed.
We did not refuse such values, because a tiny cache is how tests make a node read from its disk and the bucket. Smaller pools at 64 and 128 MiB were not tried.

For a while docs/operations.md said "at least 192 MiB". That narrowed the promise, and is gone.

At 256 MiB, [bulk loads once did too](bug-bulk-loads-held-copies-that-nothing-counted.md).

**The test.** `known_bug_a_tiny_node_outgrows_its_memory`, in `operations/memory.rs`.
