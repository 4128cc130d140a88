# A prompt node would not wait for slow voters that nobody would replace

Kind: bug. Area: committing. Status: open.

**How it showed.** In seed 1126 of `storm_of_sick_nodes`, four of seven nodes had 1.9 s added to each request to the bucket. A payment between two
databases was refused with 40001 for 30 s.

**The cause.** When that many nodes stall, [none is replaced](bug-overloaded-bucket-costs-leases.md), so the slow ones keep their databases. But a node's
deadlines follow its own requests. A prompt coordinator gave a slow voter 1.5 s at most, on the ground that a slower one would lose its lease. So each payment that it
coordinated with a slow node was aborted, and with it all that were built on that one.

[The second copy of each decision](bug-one-copy-of-a-decision-was-not-enough.md) only dealt the seed: the sequencer was prompt. Of seeds 5000 to 6499, the same one
failed before and after that change (6111, below).

**The fix.** A node that has no stall of its own, and hears of so many that it would replace nobody, gives slow voters the longest deadline, 6 s. Nor does it let any transaction
expire sooner, since a payment among prompt nodes may be built on a slow one. Without that second part, 2 of 200 seeds still failed.

**The test.** The story `most_nodes_buckets_are_slow`. Without the fix, all 47 of 60 seeds that reached the fault failed. With it, 1 of 520 does (187, below).

**What it cost.** During such an overload, and for 10 s after the last report of it, a transaction whose vote never comes can hold its databases up for 6 s, and not 0.6 or 1.5.
An outage of the whole bucket counts as one, for each node that hears of four stalls before it reports its own.
A voter or coordinator that is dead, silent or cut from the bucket is given up as soon as before. No format or message changed.

## An attack on the fix

It changes only how long an abort is put off, and no decision rests on a deadline. Someone who did not write it ran seven simulated nodes under payments. For 6 s the bucket failed for all, or took a second longer for four.
From 2 to 6 s after that, one of the others was harmed. This is how many of 20 seeds held a bystander's payment up for over 2 s, and the longest wait. The promise is 1 s.

| The fault | After the outage, without the fix | With it | After the overload, without | With it |
|---|---|---|---|---|
| None | 0, 0.2 s | 0, 0.2 s | 0, 0.3 s | 0, 0.3 s |
| A kill | 0, 0.5 s | 0, 0.5 s | 0, 0.4 s | 0, 0.4 s |
| A pause | 0, 1.5 s | 0, 1.5 s | 13, 4.7 s | 12, 4.7 s |
| A cut from its peers | 0, 1.5 s | 0, 1.5 s | 13, 4.7 s | 13, 4.6 s |
| A cut from the bucket | 1, 2.3 s | **5, 2.5 s** | 5, 3.4 s | **14, 4.2 s** |

When every node was restarted instead, all databases served within 2.4 s, with the fix or without. No run failed the simulator's own checks.

**The last row was a new bug.** A prompt voter gave its own log the longer deadline too, and so kept the others waiting when it was cut from the bucket. Its own log now has what it had before (`allow_for_own_slow_vote`),
and that row is back to 1 and 5 seeds. Of the story's first 200 seeds, only 187 still fails. `a_voter_that_is_cut_from_the_bucket_after_an_overload_soon_gives_up` took 4.1 s of 2 without that, and passes with it.

## Still open

These were found too late to try a fix. The first two tests replay one seed each, so a change that deals new seeds must find another.

- **Slow nodes can choose each other as sequencers.** Each is content with a sequencer as slow as itself, and a prompt participant then seals the term, which aborts what is in flight. In seed 187
  of the new story, with 2.5 s added, that went on for seven terms, and a payment waited 30 s. We have not measured whether the second copy makes this likelier. Test: `known_bug_a_stall_among_slow_sequencers`.
- **A node that stays sick after an outage of the whole bucket can be replaced late.** In seed 6111 of `storm_of_sick_nodes`, its creates are answered with 409, and a write had waited 20 s
  after the outage ended. We think that the others' stalls, which count for 10 s more, put the verdict off, but have not traced it. Test: `known_bug_a_stall_outlasts_an_outage`.
- **A node that fails soon after an overload holds bystanders up for over 1 s,** as the table shows, and did before this fix. In the one run that we traced, the sequencer was cut from the bucket. The prompt nodes sealed its term after 0.3 s, and
  those that had been slow only after 3 s. Their deadlines follow their own recent requests. From 10 s after the overload the longest wait was 1.6 s, and from 20 s after it 0.7, as with no overload.
  Test: `known_bug_a_stall_after_an_overload_is_longer_if_a_node_then_fails`.

[The judge](one-judge.md) has since cured the first two, and shortened the third. [That is now cured](over-in-three-seconds.md#the-stall-after-an-overload) for a silent node, but not for a sequencer that lags.
The three tests are now `no_stall_among_slow_sequencers`, `no_stall_outlasts_an_outage` and `a_stall_after_an_overload_is_no_longer_than_any_other`. What is left has none.
