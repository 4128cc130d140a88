# A node that had stalled took its peer for silent

Kind: bug. Area: failover. Status: fixed.

**Found by** reading, while tracing why `code_that_locks_first_commits_what_it_does_in_postgres` once got "its owner has stopped answering" on an overloaded machine.

**How it showed.** A node stalls for over half a second with a ping on its way. When it wakes, it gives its clients 40001 for a peer that had answered at once. By the same measure, a stall of 0.2 s could make it give up payments that wait for that peer.

**Cause.** A link's check takes our own lost time off the peer's silence. But after a stall, the requests that have queued can run before that check, and before the answer is read.

**Fix.** A connected peer's silence counts only up to the time at which our next check was due. It costs nothing, since that check would have taken the rest off.

The test is `a_node_that_stalls_does_not_take_its_peer_for_silent`.

We kept no log of the failure that led here, so we cannot say that this was its cause. An owner that itself has no processor for half a second gives the same error, and is meant to.
