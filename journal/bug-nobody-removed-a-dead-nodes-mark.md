# Nobody removed a dead node's mark

Kind: bug. Area: failover. Status: fixed.

**How it showed.** Seed 12569 of `storm_with_chores` ended with three marks under `nodes/` that stayed for three minutes. Their logs had been collected, and no client noticed.

**The cause.** It came with the rule that, [in a mass restart](bug-a-restart-waited-twice.md), a dead node's log goes to its own successor. A fenced node wrote its mark again just after its peers had removed it.
They had listed nothing in between, so they still knew whose it was, and left it to the successor. That one had never seen the heartbeat, and left it to them.

**The fix.** Whose a dead incarnation was is taken from each listing, and forgotten with its heartbeat (`membership/members.rs`). It costs nothing.

**The test.** `all_agree_on_the_successor_of_a_node_whose_mark_has_come_back`, in the same file.

**The attack.** In 200 seeds on five nodes, we restarted all of them, some with a shared id or an id of 0, or had several given up at once. Meanwhile we put back most of the marks that were removed, and some heartbeats.
Every mark was removed in the end, and every promise held.
