# A read outlasted its timeout while the bucket was silent

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** With a `statement_timeout` of 300 ms, a SELECT got 40001 after 4 s.

**The cause.** An answer waits until its owner is confirmed. That wait could not be cancelled, which is right only for a write that is on its way.

**The fix.** A transaction that only reads, and a step of an interactive one, stop waiting when they are cancelled. Neither has appended anything.

**The test.** `a_timeout_ends_a_read_that_waits_for_a_silent_bucket`.
