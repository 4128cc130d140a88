# Two tests failed on the fixed build for mistakes of their own

Kind: bug. Area: testing. Status: fixed.

## A timeout by a racing clock was taken for a wrong error

**How it showed.** `storm_of_errands`, seed 5075: a read got 57014 after 4.005 s, and the checker knew no reason for it.

**The cause.** Its node's clock ran at fifteen times the rate, and so had counted the whole default `statement_timeout` of 60 s while the owner's log was stuck.
Before [a read's wait could be cancelled](bug-timeout-waited-for-the-bucket.md), it would have outlasted its timeout. The node did as the documents say, and nothing was committed.

**The fix.** The simulator notes the speed of each clock (`sim/src/speeds.rs`). A statement timeout counts as a refusal only if the client's node had counted 60 s during
that transaction, and its writes must then be absent. Every other 57014 still fails the run. No node, workload, limit or seed changed.

**The test.** That seed, which is in the long storm's range on 32 cores, and `only_the_time_in_which_its_own_clock_raced_counts_for_more`.

**Again, in the chores.** They judge their own answers, and lacked this rule. In seed 2949 of `storm_with_chores`, an INSERT got 57014 from a node whose clock had run at fifteen times
the rate for seven seconds. They now ask `Speeds::explain` too. The seed is dealt as before, stays in the long storm, and passes.

Someone who did not write that change ran the seed before and after it. Node 0's clock raced from 2.8 to 10.3 s, through an outage of the bucket, and the 57014 came as its 60 s ran out. So the old test was wrong.
The new one excuses only that exact message, and only from a node that had counted 60 s. The dice are drawn in the same order, and no workload, limit or range changed.
The 60 s include the login, and as after a 40001, the chores do not check that the refused rows are absent. The recorded workload does.

## The fuzzer's own network took gigabytes

**How it showed.** `mutated_messages`, seed 3, left 3.3 GB in use, of 2 allowed.

**The cause.** The test's network reads each frame's length, and allocated that much at once. A connection through a third node has a second preamble, which it took for a length of over a gigabyte.
Such connections have become common, since a node now [asks a witness](bug-one-node-fences-all-the-others.md) before it takes a refusal for a death.

**The fix.** It allocates only as bytes arrive. The seeds, the mutations and the limit are unchanged.

## A second reading

Someone who wrote neither change found that both tests were wrong, and that the replacements are as strict. That reader saw that the record of speeds outlived a restart
or a stopped clock, which is mended. Two gaps remain. The 60 s are measured over a transaction, not a statement. And the fuzzer's network still swallows what goes through a third node, as it always did.

The same reader approved two other changes. `migrate/faults.rs` passes `--patience 1s`, since a first login now waits. `temporary.rs` expects NULL for another session's sequence, as PostgreSQL gives.
