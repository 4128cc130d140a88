# Work waited for a node that had none, and for a listing that it did not need

Kind: bug. Area: failover. Status: fixed.

**Found by** an independent test of a3d88760, run by a model. Each of these lasted for as long as its fault did.

| Fault | What stopped |
|---|---|
| One node is cut off from its peers, and still reaches the bucket | The advisory locks of its ended sessions stayed taken. LISTEN on `postgres` failed. The fleet's first slot could not be made |
| The bucket refuses requests under `nodes/` | A database that had been idle since before the last restart could not be opened |

## The node that is cut off

It is replaced within seconds, and comes back on standby. Its heartbeat goes on, so it stays among the living, and the judge leaves it alone because it would only come back the same.
Three questions went to every living node, and each waited for all the answers.

There is now one rule, `Peers::counts`: a node on standby that has been silent for 8 s is not asked. By then a node that only we cannot reach is being reached through another.

- **Advisory locks.** Its sessions' locks are free, as they are when a node is replaced.
- **Listeners** drop it, if it has published nothing, and take it on from its start when it answers again.
- **The feed** must know that every write from some moment on has its rows captured. A node on standby writes nothing, and now captures every table until it has enlisted and read the retention record after that. So it is like a node that has yet to join.

`SELECT now()` already passed over such nodes, at once. It keeps its own test, since it lists again afterwards to be sure.

## The listing

Such a database's lease names a node that this one has never heard of. It might have just joined, so the claim listed the nodes first, with no limit.
But a node's marks are deleted only after its log is sealed, and that can be read elsewhere. If the listing takes over 0.4 s, the claim now also looks for the holder's final truncation point: `Recovery::is_dead`.
Taking the holder for dead after some wait would have been simpler, and would fence a healthy newcomer whenever our own listing was slow.

The check for pins whose transactions have ended still waits for the same listing (`ask_about` in `shard/pins.rs`). That only keeps idle pins for longer, and it needs a timeout.

**Cost.** Nothing on a transaction's path.

**Tests.** The stories `nothing_waits_for_a_node_that_stays_cut_off`, which failed in every seed, and `idle_databases_open_while_the_heartbeats_are_throttled`, which failed in every seed that refused listings.
