# The simulator was kinder than the promises

Kind: bug. Area: testing. Status: fixed.

| What passed | Now |
|---|---|
| A story that went astray, even in every seed | Such a run is judged, and another seed takes its place. A story fails if under a tenth of its seeds reach its race. A sweep prints how many did not |
| Any wait, while one node's clock drifted | Only that node's clients are excused |
| A `now()` that disagreed with another node's commits | It is checked against all, which [found a bug](bug-now-holds-a-write-after-a-restart.md) |
| Stutters, stuck handovers, splits that heal in part, conflicts, one-way cuts, refused calls and overloads, which only stories had | `storm_of_sick_nodes` has each, alone or with any other fault. It [found more stutters](bug-stuttering-node-keeps-its-databases.md) |

Every run already had to end with no pin and an empty pool on each node.
