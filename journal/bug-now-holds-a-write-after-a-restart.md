# After every node had restarted, a moment from now() could hold a later write

Kind: bug. Area: history. Status: fixed.

**How it showed.** The checker held `now()` only against transactions through the same node. Once it took all nodes, one seed of `storm_of_the_past` in 600 failed: every node was killed, the next ones had
slower clocks, and a write was stamped below a moment that had been given before it began.

**The cause.** `now()` told its moment to every running node, and stored it nowhere. It takes clocks that disagree by more than the restart lasts.

**The fix.** Before it answers, the node stores the moment as the key of a *time mark*, `nodes/time-<moment>`. Every listing of the heartbeats moves its reader's clock up to the latest mark, and a node lists them
before it serves. The teller then lists them too, and only after that tells its peers. A newcomer stores its heartbeat before it lists, so either it sees the mark or the teller sees it. No clock has to be right for that.
A mark belongs to no node, and is deleted only once a later one has been seen.

**What we considered.** If the teller stored the moment in its log, every new node would have to recover every dead log before its first write, and one log that hangs would keep all databases out.
A mark some seconds ahead would spare most calls their wait, but each node that joined would then push the cluster's time ahead by that much.

**What it cost.** `SELECT now()` by itself waited for no request to the bucket, and now waits for a PUT and a LIST, about as long as a payment. `the_past_waits_as_seldom_as_it_can` counts those two.
Callers share a mark, and a node stores at most ten a second, or fewer if it is throttled, each with a DELETE after it. `now()` in a statement that touches a database costs nothing more. The bucket has one new kind of key, which is part of format 11.

**The tests.** `now_outlives_every_node` and `a_node_joins_as_the_time_is_marked`, which catch the mistakes `now-without-a-mark` and `now-without-a-listing`. The checker now holds every `now()` against every later
transaction, through any node and across restarts, with real processes too. The second listing would hide `now-without-the-newcomer` while the newcomer stays silent, so that has a story in which it is heard in the end.
