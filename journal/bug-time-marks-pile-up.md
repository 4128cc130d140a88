# Time marks pile up while nothing can be deleted

Kind: bug. Area: history. Status: open.

**This is open.**

**How it shows.** With every delete of a [time mark](bug-now-holds-a-write-after-a-restart.md) held up, three clients that kept asking for `now()` left 2,238 marks in two minutes. No node was replaced and no database waited.
But each listing of the heartbeats reads them all, so `now()` fell from 24 answers a second to 15. Within 20 s of the first delete, one mark was left. We did not try hours, after which listings would take seconds.

Listings have since come to begin 20 s before the latest mark, so they no longer read them all. The objects still pile up.

**Tried.** A node stored no mark until its try to delete the old ones had ended. Then 99 of 200 calls of `now()` failed after 10 s, and 101 marks still piled up, since a delete is given up in the end.
Waiting for the delete itself would fail `now()` for as long as deletes fail. Neither is kept.

**No fixed set of keys can do.** A moment that a client has been told must outlive every node, so it needs a write. With nothing deleted and a bound on the keys, that write must in the end overwrite one.
But we assume that a request may take effect again at any later time. Let each key's earlier write do so, and let every node die. The bucket is then as it was before the moment was told, and a new node whose clock is behind stamps a write within it.
A write that is conditional on the old content would do, but we ask no such thing of a bucket.

So the choice is between the objects, refusing `now()`, and a wrong answer. We keep the objects. Each has a few dozen bytes, and the same fault leaves the log's far larger batches too.

**The test.** `known_bug_time_marks_pile_up_while_nothing_can_be_deleted`.
