# The fleet's feed sent the last release's drop apart from its transaction

Kind: bug. Area: history. Status: open.

An independent test of 302133f3, run by a model, had a3d88760 write one database and drop another in one transaction. After an upgrade, the feed sent two transactions.

That release logs no rows with a drop, and so no transaction's number. The drop is [inferred from its delta](bug-the-feed-misses-partitions-during-an-upgrade.md), and was given a position of its own.

It now takes the position of the last transaction across databases that has its stamp. No position that a3d88760 gave has moved. The test is `a_drop_is_sent_with_the_rest_of_its_transaction`.

## What is left

Two coordinators can give the same stamp. History then does not say whose drop it was, and it may come with the later of the two. Nothing is lost.

| Not built | Why |
|---|---|
| Send all such transactions as one, at the first position | A consumer that got the first from an older node would never get the second |
| The same, at the last position | That consumer would get the first again, which stops a subscriber |

The test is `known_bug_a_drop_goes_with_the_last_transaction_of_its_stamp`.
