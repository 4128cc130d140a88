# The feed waited without a bound

Kind: bug. Area: history. Status: fixed.

It was found by reading the loops that are like that of an advisory lock, which retried a refusal that would never pass once its node had been replaced.

None of them does that. A listener's and a reader's tries each go through the node's present incarnation, and a wait for a slot ends with its write's refusal. `a_wait_for_a_slot_ends_though_its_node_was_replaced` keeps it so.

But a reader did retry for as long as the trouble lasted, while its consumer got signs of life. A stream, and a wait for a new slot, now get 40001 after 60 s without progress. A consumer loses nothing by connecting again.

The test is `a_stream_that_can_read_nothing_says_so`.
