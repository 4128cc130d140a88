# A node that woke after it was replaced ran abandoned writes

Kind: bug. Area: failover. Status: fixed.

**How it showed.** Clients sent an UPDATE to a paused node, gave up, wrote the row through another node, and then gave it a newer value. The node woke long after its
peers had replaced it, read its sockets, and forwarded the old writes to the new owners. Acknowledged values were overwritten. No promise was broken to the letter, since an
unknown outcome could land at any time, but no application can live with that.

**The causes.** We found four ways in.

| Way in | Fix |
|---|---|
| Owners took calls from an incarnation that they had given up. Once its marks were deleted, its greeting even made it a member again | A node remembers every incarnation that it has seen go, and drops a connection from one |
| The woken node's next incarnation took over the retries, and the rest of each pipeline | A change is sent only through the incarnation in which its request began to arrive. A session learns that from a read that had to wait, so what is queued behind an old request is old too |
| `ALTER SYSTEM SET bucketbound.retention` goes straight to the bucket, past every owner | It first has the node's log confirm that it is not sealed |
| With no node replaced, a call could wait in a cut between two nodes, and arrive after later ones had gone through a relay | A caller's new connection ends its earlier ones |

**What we did not do.** Closing every session at a fence is simpler, but then each wrong replacement would cost all of a node's connections. Looking for the client's hang-up is not enough:
nothing shows it if the client's machine has vanished.

**What is left.** A node that wakes before it has been replaced still runs what is in its sockets, as PostgreSQL would.

**Tests.** The stories `a_woken_node_runs_no_abandoned_write` and `a_healed_link_delivers_no_abandoned_write`. Each fix has a mistake in `sleepers.toml` that takes it out, and its story then fails.
