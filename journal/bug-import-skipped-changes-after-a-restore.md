# `import --follow` skipped changes on a restored cluster

Kind: bug. Area: operations. Status: fixed.

An independent test of import, run by a model, found that it printed `Cut over` without the transactions that the cluster had lost in a restore. PostgreSQL starts a slot at its confirmed position if an earlier one is asked for, and says nothing.

A slot that is ahead of the bookmark is now replaced, so each database is compared with a new snapshot. The bookmark begins at its slot's position, and not at zero.

The test is `a_slot_that_is_ahead_of_the_cluster_is_not_followed`.
