# Two transactions shared a `txid_current()`

Kind: bug. Area: sql. Status: fixed.

Found by an independent reading of a3d88760, by a model.

**Cause.** The number was the transaction's `now()` and 11 bits of its session's process. Two sessions could have the same bits. And a node's time stands still while it is
ahead of what the node believes, so one session's transactions could all get one number.

**Fix.** A node gives out each microsecond once, and the 11 bits are its incarnation's. `gateway/numbers.rs` says how two incarnations come to differ without asking each other.
With up to a hundred of them in the roster, we estimate that two have the same bits in under one cluster of a million. At several hundred it becomes likely.
The number travels beside the process, so it waits for format 13.

| Other option | Why not |
|---|---|
| A counter in the bucket | Nodes that restart together would queue for it, and 11 bits wrap while an old node lives |
| Blocks of a real sequence, fetched on first use | An audit trigger's transaction would get 40001 for each block, and depend on one more database |

**Cost.** A transaction that may run stored code reads the clock and updates one atomic. Its statements are about nine bytes longer.

**Tests.** `transactions_have_numbers_of_their_own_while_the_buckets_clock_is_stopped` and `nodes_that_join_in_any_order_share_no_number_while_the_time_stands_still`.
