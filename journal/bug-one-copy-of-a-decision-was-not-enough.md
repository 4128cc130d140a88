# Losing the only copy of a decision undid a payment, or halved it

Kind: bug. Area: committing. Status: fixed.

**How it showed.** [Two tests](bug-a-lost-object-still-halved-a-payment.md) were expected to fail. In one, a node acknowledged a payment and died, the bucket lost the decision, and the payment was gone.
In the other, a second voter had heard of the commit and was paused, so half of it was left. We had written that no fix was possible, and had tried none.
Looking again, we found that nobody need die. A sequencer that is paused as its PUT lands wakes to hear that it succeeded, though the other voter has since sealed the term and found nothing.

**What we tried,** each in the simulator, on a bucket of 20-80 ms.

| | Before | Recovery waits until every other voter has answered, or is fenced and read | The sequencer tells of a commit once two stored objects list it |
|---|---|---|---|
| An acknowledged payment, on one node | Undone | Undone | Kept |
| The only voter that heard is paused | Halved | Whole, or named | Whole |
| The sequencer is paused, and nobody dies | Halved | Halved | Whole |
| A sealer read the only copy, and is paused | Halved in 3 tries of 8 | Whole, or named | Halved in 1 of 8 |
| A dead sequencer's databases are out, if another voter is paused for good | 3.7-4.0 s | 13.8-16.3 s | 3.6-4.0 s |
| A lone payment: median, p99, PUTs of decisions | 120 ms, 165 ms, 1 | The same | 133 ms, 169 ms, 2 |
| The same, with five clients | 130 ms, 198 ms, 0.8 | The same | 149 ms, 212 ms, 1.4 |
| Seeds that failed, or missed a time limit | | None of 1,000 `storm`, 200 `storm_of_lasting_faults` and 30 `storm_of_sick_nodes` | None of 2,000 `storm` |

So we were wrong that promise 5 forbids the wait: in recovery it fits into the 30 s. But it cures less, and one silent voter then keeps out every database of a dead node for a lease.

**The fix** is the second. Each object of a term repeats all that came before, so the next one is a copy, and no format changes. Under load it was about to be sent anyway, and otherwise it is sent at once.
Trimming keeps a term's last two objects. A payment still commits when the first is stored, and only the news is later. The models allow any delay there, and any deletion to be left out, so they are as they were.

With real processes, we killed two nodes after three payments and removed the last decision. `export` used to show two of them, and now shows all three.

**Cost.** 14 to 19 ms for each transaction that spans databases, and up to one more PUT. The figures in docs/ are from before this. [At full load](what-the-edge-fixes-cost.md#with-two-copies-of-each-decision) we measured it only together with the other fixes.

**An attempt to break it,** by someone who did not write it. 1,880 simulated runs under load, half of them on a flaky bucket, lost one of a term's last two objects. Every node was killed, or the sequencer was killed and a peer paused,
or the sequencer was paused, or nothing failed. No payment was halved, lost or undone. In 176 runs its databases were refused with the lost key, mostly though the other copy was there: a log had heard of that key, and recovery does not guess what it listed.

**What is left** (`known_bug_a_lost_last_decision_halves_a_payment_that_a_sealer_has_read`). The sequencer dies, or is given up, with one copy stored. A voter seals the term, reads that copy and commits.
The bucket loses it before that voter has written anything, and another node then seals the term, and cannot ask that voter or does not. To that node, all is as if no copy had arrived.

A fix is possible, and is not made. The wait above names the loss when the second sealer is recovering a log. When it is a living voter, the same wait would stall its database for a lease whenever a sequencer
that also votes is paused, where we promise a second. Or a sealer could store a copy before it acts, which adds a round trip to that second, of which sealing already takes most. We tried neither then, and [later made the second](bug-a-sealer-acted-on-one-copy.md).

**Tests,** in `lost_objects.rs`. `a_lost_last_decision_undoes_no_payment` and `..._halves_no_payment_whose_only_witness_is_paused` are the two that were expected to fail.
`..._whose_sequencer_is_paused`, `..._whose_second_copy_is_late` and `a_term_keeps_both_copies_of_its_last_decision` are new, and so is the mistake `decided-once`.
Four tests of the rules that name a lost decision now lose both copies, since the loss of one no longer reaches those rules. They assert what they did, and a second reader agreed.
