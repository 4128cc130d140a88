# One role's flood of brief transactions, or of logins, slowed the others

Kind: bug. Area: security. Status: open.

**How it showed.** A role with 6,000 busy connections to a node of two threads took the others' p99 to 1.9 times the calm one, where we promise 1.5. One that only logged in and hung up, 6,000 times a second, doubled it.

```sh
bucketbound chaos --hostile 1 --hostile-connections 1 --attacks readers --crowd 48000 --memory 2GiB --merchants 50 --rate 1000 --nodes 3 --node-threads 2
```

**Cause.** Neither was charged to anybody. Admission is fair, but it begins only once the node is behind, and by then each write to the bucket wakes thousands of the flood's tasks at once.

**Fix.** A merchant has at most 128 transactions under way for each thread of its clients' node, and at least 256. The rest wait their turn for up to 2 s. A login is charged as a brief turn.
With the first alone, that command gave 1.13 times. Each figure is from one run on a crowded machine.

**Cost.** A merchant's role gets some 1,300 transactions a second for each thread of a node that it connects to, and 800 logins. The platform has neither bound, and its path has one more branch.

**Not covered.** The bound is at the client's node, so a role that floods through every node brings its owner that much from each. Thousands of connections that close at once still cost the others one slow second.

**Tests.** `a_merchants_flood_of_brief_transactions_queues_behind_itself`, `a_flood_queues_only_behind_itself_and_leaves_nothing` and `a_role_that_keeps_logging_in_waits_for_its_turns`.
