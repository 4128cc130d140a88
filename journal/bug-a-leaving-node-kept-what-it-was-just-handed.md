# A leaving node kept the databases that it had just been handed

Kind: bug. Area: ownership. Status: fixed.

Found by an independent test of the core, run by a model, under load with only clean joins and restarts.

**How it showed.** A node got SIGTERM some 3 s after it had joined, as its share arrived. Other nodes' transactions lost their locks, `SKIP LOCKED` gave their jobs out again, and some payments got 40003.

**Cause.** A leaving node listed its groups once. A handover that it had agreed to could land after that. And a handover passed on only the locks of open shards, though a group's locks arrive before its shards are opened.

**Fix.** A leaving node agrees to no more handovers, and a giver looks at its taker's cordon once more before it sends the locks. The leaver hands groups over until each peer has said that none can still come (`Request::MayGive`, and `shard/underway.rs`).
A handover also passes on the locks of shards that are not open yet. The 20 s in which a leaver begins handovers are as before.

A fixed wait would need no message, but a lease's create has no bound. It is used only while format 12 is active, whose nodes cannot be asked: the leaver then stays for 3 s after the last handover that it agreed to.

**Cost.** One more round trip to each peer at a shutdown. Nothing on a transaction's path.

**Tests.** `a_leaving_node_passes_on_the_locks_that_were_on_their_way_to_it` and `a_leaving_node_passes_on_the_locks_of_databases_that_it_has_yet_to_open`.
