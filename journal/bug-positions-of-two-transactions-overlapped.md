# A large transaction's rows had positions before the last one's end

Kind: bug. Area: history. Status: fixed.

An independent test of the feed, run by a model, found that Debezium refused ever to resume among such rows, once another node's clock was two seconds fast.

Rows take the positions just before their commit, and a microsecond has 4,096. A clock that is ahead of its wall moves by only a microsecond for each stamp.

An owner now moves its clock on before a large change is stamped, by a microsecond for each 40 kB of rows. That is at most 7 ms, and nothing for an ordinary transaction.
In the fleet's feed, rows of different databases may still share positions. Its consumers resume by commits.

The test is `a_large_transactions_rows_come_after_the_transaction_before_it`.
