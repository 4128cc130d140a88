# The fleet's feed sent the last release's drop apart from its transaction

Kind: bug. Area: history. Status: fixed.

An independent test of 302133f3, run by a model, had a3d88760 write one database and drop another in one transaction. After an upgrade, the feed sent two transactions.

That release logs no rows with a drop, and so no transaction's number. The drop is [inferred from its delta](bug-the-feed-misses-partitions-during-an-upgrade.md), and was given a position of its own.

It now takes the position of the last transaction across databases that has its stamp. No position that a3d88760 gave has moved. The test is `a_drop_is_sent_with_the_rest_of_its_transaction`.

## Two transactions of one stamp

Two coordinators can give the same stamp, and history then does not say whose drop it was. All the transactions across databases that have that stamp are therefore sent as one.

| Option | |
|---|---|
| Send them at the first position | A consumer that got the first from an older node would never get the second |
| Send them at the last position | That consumer would get the first again, which stops a subscriber |
| **The same, with an error for a consumer whose position is among them** | It takes two commits in one microsecond, and a consumer that stopped between them |

The test is `a_drop_joins_the_transactions_that_it_may_belong_to`.
