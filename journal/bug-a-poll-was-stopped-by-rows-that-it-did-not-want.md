# A poll was stopped by rows that it did not want

Kind: bug. Area: history. Status: fixed.

An independent test of the connectors, run by a model, found that `pg_logical_slot_get_binary_changes` gave 54000 for good once tables outside its publication had changed by 32 MiB.

The limit counted all that was read. It now counts what is given. A call that moves its slot and names no end also gives the whole transactions that fit, and leaves the rest to the next.
A peek, or a call with an end, still fails, since its client may take the answer for all up to that end.

The test is `a_poll_gets_through_a_backlog_that_is_too_large_for_one_call`.
