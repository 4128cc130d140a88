# Healthy nodes are replaced, and storms only count it

Kind: bug. Area: failover. Status: open.

**Found by** the simulator. In 101,000 fresh seeds of the long storms, 73 nodes lost their lease though no fault was aimed at them. That was 10 in 1,344 seeds of `storm_of_lasting_faults`, and 18 in 31,360 of `storm`.
No answer was wrong. [Some causes are known](over-in-three-seconds.md#healthy-nodes-that-are-still-replaced).

We traced all five cases in 900 more seeds of `storm_of_lasting_faults`. Each had two faults at once.

| Cases | Cause |
|---|---|
| 3 | Of three nodes, one had slow links and another was at fault too. The one with slow links convicted a peer of being late. In two of them only that pair still served, and of a pair the higher id stays |
| 2 | A kind of write hung whoever sent it. Observers can try only a key beside it, did better, and replaced its writer |

**Tried.** Without the rule that the higher id of a pair stays, neither convicts the other. Payments between the two then stopped for over 20 s in 3 of 20 seeds of `the_one_link_of_a_pair_is_slow`, which is worse than a takeover. It is not kept.

**Fixed.** If two observers have found a node late within the last 15 s, it loses the tie in a pair, though one of them has gone since.
The story is `a_trio_with_slow_links_loses_a_node`. A longer form of it failed 13 seeds of 40 before, and 2 after.

**Still open,** so storms cannot fail on the count:

- In those two seeds the slow node passed its probation, which allows a round trip of 1.5 s, and won the next tie under its new id. Probation could use the limit at which observers find a node late.
- If the third node went before the links became slow, nothing shows whose fault they are.
- One key that hangs for everyone looks the same as one that hangs only for its writer, who must be replaced. An observer may not write that key.

One more cause turned up in `a_storm_is_fed`. A session stopped polling its read of the feed while it waited for something else, and that read was in the middle of a GET. The watchdog saw a request that had stalled for 23 s, the observers did better, and the node was replaced twice.
Any future that was kept and not polled could do the same. A request no longer counts once its caller is 2.5 s late in looking at it: `a_request_whose_answer_nobody_takes_has_not_stalled`.

## Twenty-three more cases

We traced every seed with such a node in 2,400 runs of `storm_of_lasting_faults`, 1,000 of `storm_of_sick_nodes` and 6,000 of `storm`. Fourteen were from before the fixes below, and nine from after.

| Seeds | Cause | State |
|---|---|---|
| 1 | A delete hung for everyone, and observers try a PUT in its place | Fixed: a delete is no stalled work. `a_delete_hangs_for_everyone` |
| 2 | The bucket failed many requests, and a heartbeat was unlucky for 15 s | [Fixed](bug-throttled-heartbeats-hid-the-dead.md) |
| 1 | A node was replaced before it knew that its links were slow, skipped probation, and convicted the last healthy node | Fixed: probation always looks at links. `an_owners_links_become_very_slow` |
| 1 | Two observers found a node late, but never at the same instant, so it won the tie in a pair | Fixed: they need not both be waiting |
| 1 | Its own clock jumped | Miscounted |
| 7 | The bucket failed many requests, and one node's stayed unlucky while its observers' trials passed | Open. An observer that ignored its good trials then would never replace a node that is truly stuck: `the_only_judge_meets_many_errors` |
| 4 | One key hung for everyone | Open, as above |
| 5 | Only a pair was left serving, and its link was slow or cut | Open, as above |
| 1 | A clock raced behind links of 58 ms, and convicted a peer before its heartbeats had shown the race | Open |

In 1,200 seeds of `storm_of_lasting_faults`, 10 healthy nodes were replaced before and 6 after. In `storm_of_sick_nodes` it was 2 in 400 and 4 in 600. Those samples are too small to show a gain.
Every open case has two faults, or one that strikes everyone. So `one_lasting_fault_replaces_no_other_node` does fail on it.

**Test.** `known_bug_a_healthy_node_is_replaced`, in `sim/tests/stalls.rs`, sweeps until it finds one.
