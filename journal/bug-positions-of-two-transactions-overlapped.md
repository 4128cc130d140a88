# A large transaction's rows had positions before the last one's end

Kind: bug. Area: history. Status: fixed.

An independent test of the feed, run by a model, found that Debezium refused ever to resume among such rows, once another node's clock was two seconds fast.

Rows take the positions just before their commit, and a microsecond has 4,096. A clock that is ahead of its wall moves by only a microsecond for each stamp.

An owner now moves its clock on before a large change is stamped, by a microsecond for each 40 kB of rows. That is at most 7 ms, and nothing for an ordinary transaction.
In the fleet's feed, rows of different databases may still share positions. Its consumers resume by commits.

The test is `a_large_transactions_rows_come_after_the_transaction_before_it`.

## What shared positions and wrapped ids do to consumers

Each row's position is before its own commit's, and commits rise. So no position that a consumer has seen passes a transaction that it lacks. The test is `a_consumer_that_stops_at_any_message_loses_nothing_though_rows_share_positions`.

| Consumer | Resumes from | Transaction ids |
|---|---|---|
| A subscription | The end of its last commit | Only for streamed and prepared transactions, which are never sent |
| `pg_recvlogical` | The highest position that it has written. It gets an unfinished transaction again, whole | Not used |
| Debezium | Its last row, whose position is unique within a merchant | It divides transactions by BEGIN and COMMIT, and its metadata adds a position to the id |

The first two followed the fleet's feed of bf7107f3 for 75 s, through six copies, while their streams were ended 80 times. Both got all 1,062,665 rows.

Debezium's row is from reading its source. Transactions that a3d88760 committed keep their overlap, and there it could take a later row for its last one, and skip those between. That was not reproduced.
