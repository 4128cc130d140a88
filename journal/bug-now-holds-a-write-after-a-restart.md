# After every node has restarted, a moment from now() can hold a later write

**This is open.**

**How it showed.** The checker held `now()` only against transactions through the same node. Once it took all nodes, one seed of `storm_of_the_past` in 600 failed: every node was killed, the next ones had
slower clocks, and a write was stamped below a moment that had been given before it began.

**The cause.** `now()` tells its moment to every running node, and stores it nowhere. It takes clocks that disagree by more than the restart lasts.

**What we considered, and did not build.** If the node that answers stored the moment in its log, every new node would have to recover every dead log before its first write. One log that hangs would then keep all databases
out, which breaks promise 5 (`one_log_hangs_and_another_node_dies`). If every node stored it, each `now()` would cost a write on each, and a database that none of them had open would still miss it.
What is left to try is a mark under `nodes/` whose key is the moment, which a node would see when it joins.

**The test.** `known_bug_now_holds_a_later_write_after_every_node_has_restarted`. The checker demands in full that a moment holds all earlier commits. That it holds no later one is checked on the same node as before,
and in the simulator on every node, until the next one starts.
