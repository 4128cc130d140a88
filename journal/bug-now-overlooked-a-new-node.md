# `SELECT now()` overlooked a node that had just joined

Kind: bug. Area: history. Status: fixed.

**How it showed.** A node with a fast clock joined, could not reach its peer, and acknowledged a commit. `SELECT now()` on that peer then named a moment that lacked it.

**Cause.** The time is agreed with the nodes on the roster. A new node waited 1 s for peers that it could not greet, but they list the heartbeats only every 1.4 s,
and one that had lost the bucket went on with its old roster for 15 s.

**Fix.** Both go by `Members::UNNOTICED_FOR`, which is 2 s. A new node waits that long for a peer that it cannot greet, and the time is told only by a listing that is no older.

**Cost.** A node that starts while a peer is silent takes clients 1 s later. `SELECT now()` waits for a listing when the bucket is slow, and is refused sooner when it is out.

**Tests.** The story `the_time_is_asked_as_a_fast_node_joins_unheard`, which failed on 16 seeds of 40, and the mistake `now-without-the-newcomer`.
