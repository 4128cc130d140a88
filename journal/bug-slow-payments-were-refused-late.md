# Under overload, a slow payment was refused long after it was sent

Kind: bug. Area: committing. Status: fixed.

**How it showed.** The audit's flood, behind a finite bucket, had refusals that took up to 18 s, of 5 allowed.

**Cause.** By reading: a gateway tries again only in a transaction's first second. A payment that had waited for threads and run at length, and was then aborted, got 40001 at that point.

**Fix.** Its coordinator runs it again, up to three times, with the patience of work that has run once. Counting the gateway's second from the abort was tried first. That also runs
a whole aborted chain of brief payments again, which kept their clients waiting in `connections_are_reset_under_a_chain`.

**Test.** `a_slow_payment_is_run_again_after_an_abort`. The audit has not been run again on a quiet machine. On a busy one, before this fix, 3 refusals in 931 took 5.2 to 6.9 s
because an owner could not be reached, and this does not mend those.

**A late vote.** Such a payment was still refused if a log stalled for a second just as it prepared. If it is over 4 s old by then, its coordinator now waits a vote's deadline and runs it
again, within the same three tries. Where the bucket stays slow, that puts its refusal off further. The story is `a_slow_payment_is_run_again_after_a_late_vote`.

## Refusals still took 6 and 7 s

**How it showed.** In the audit's flood, 5 refusals of 858 took 5.4 to 6.1 s. All came within 60 ms, and said that an owner could not be reached.

**The causes.** A payment that has done slow work waits for its locks as long as it must. It was then refused at once if an owner was silent for 0.2 s, as a node that is short of processors often is.
And the 4 s for locks and threads began only after other waits: up to 2 s behind the merchant's own transactions, 2 s at the gateway's door, 4 s for a takeover, and more for the owner's door and for a sequencer.

**The fix.** All those waits count towards one deadline of 4 s, from when the gateway was asked. Until then, a refusal is prompt and is given. A payment that meets a silence after it is run again by its coordinator,
a vote's deadline later, within the same three tries.

**What it cost.** A transaction that has waited for a takeover has that much less patience for locks and threads. If an owner is really gone, a payment that is already over 4 s old hears so about 2 s later than before.

**The tests.** `a_slow_payment_outlasts_a_silence` got that very refusal without the fix, and in `the_waits_before_a_refusal_share_one_deadline` a refusal took 7.2 s.
