# Some writes of a saturated database waited for five seconds

Kind: bug. Area: speed. Status: fixed.

`bench --nodes 2 --merchants 1 --connections 2500` on a host that was short of processors gave invoices a p99 of 5.2 s, with about a thousand retries, while payments in the same database had 0.3 to 0.5 s. Every answer was right.

Runs that lose their processor put their database in debt, and a debtor has 10,000 steps for a run in place. Checking a statement's grammar costs 1,500, and 150 for each token of its outline.
So a thread that lacked the plan of a long INSERT could never make it, and each such invoice queued for a thread of low priority. We inferred this from the constants, and did not trace it.

A debtor that runs out of steps is now *pardoned* up to ten times a second, and runs again with the whole budget. All debtors together get forty pardons a second, which is under a tenth of one thread.

Dev builds ran side by side on six busy cores, with four threads a node. The later one had other changes too. The invoices' p99, in seconds:

| 3140871a | With pardons |
|---|---|
| 5.9, 5.4, 0.7, 5.7 | 0.7, 0.5, 0.6, 0.9 |

A test bounds the pardons. None reproduces the wait, since work takes no time in the simulator, and so nobody there gets into debt.
