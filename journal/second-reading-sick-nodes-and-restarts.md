# A second reading of the tests for sick nodes and restarts

Kind: check. Area: testing. Status: done.

These are the changes to checkers and fault tests in 7c0362d, 54210c1 and 6a38604, read by someone who wrote none of them.

| Change | Verdict |
|---|---|
| A seed that goes astray is replaced | Stricter. The run is still judged, and no seed is dropped. A bug that sends up to nine seeds in ten astray would still pass |
| The handover story took a stall of over 10 s for astray | **Too kind, and tightened.** It excused the worst results by their size. A run is now astray only if a new lease in the bucket names the paused sequencer. That is 21 seeds of 600, and the rest hold |
| A drifting clock excuses only its own node | Stricter |
| `bound_by_nows` | Stricter. Earlier commits count at every node, and later ones wherever they did before. Keeping only the least moment loses nothing. What it leaves out is a known issue, with a test |
| `denounce` delays the calls of one of a pair | Sound. It is the fault and not a limit, and without it a pair's node would no longer be given up. `a_firewall_comes_between_a_pair` has the other case |
| `storm_of_sick_nodes` counted afresh when its sick node came back | **An eased limit, and tightened.** A wait could have 40 s from a kill, and a mere pause earned that too. A sick node that is killed and comes back is two faults, so a wait now has the 30 s of promise 5 from the kill, and at most 20 from the return. A pause earns nothing |
| The scene `backlog` | Sound, with no check changed. A link narrower than the honest load could be passed by no system. It still has only what the attacker's upload needs to spare, and at the rate that CI uses it is nearly what it was. That CI runs it only for 8 s is an older weakness |
| `the_only_judge_meets_many_errors` fails a third of requests, not a fifth | Stricter |
| `judge-without-trial` | It drops the same rule: every trial passes. Its story still catches it |
| `the_bucket_is_slow_for_most_nodes` lasts 35 s, not 25 | Stricter, and needed. The longer wait for several stalled nodes had hidden the mistake `judge-in-a-crowd`. Without that rule 20 seeds of 20 now fail, and with it none of 150 |
| `a_node_joins_while_snapshots_are_late` is astray if nothing moves | Sound, since no database may have its home there. If moves stopped for good, every seed would be astray, and the story would fail |

## Attempts to break the fixes

Each ran in the simulator, for 48 seeds or more, with clients that may wait 20 s, or 30 under several faults.

| Attempt | Result |
|---|---|
| Both of a pair stutter, and one recovers. All of four do, and three recover | Holds |
| Nodes freeze with their clocks stopped | [Broken](bug-stuttering-node-keeps-its-databases.md#a-node-whose-clock-stops-with-it), and since fixed. One that is leaving held |
| Two or three of five nodes have slow logs | Holds |
| A drain with up to 300 ms added to every request | Holds |
| Logs are late or lost for up to 2 s, ten times over | Holds. A writer's wait for a small batch has the same limit as any other |
| A node joins with up to 300 ms added to every request | It is given databases. Snapshots that stay late put moves off for as long, which is [a recorded cost](bug-a-handover-waited-for-a-full-link.md) |
| Three restarts of every node within 8 s, on a narrow and throttled bucket | Holds |
