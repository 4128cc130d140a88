# A role that may only read took the turns of a merchant's writers

Kind: bug. Area: security. Status: fixed.

**How it showed.** Twenty such sessions, which began their transactions with the same statement as the merchant, cut its commits from 208 to 8 in 15 s.

**The cause.** After a conflict, transactions that begin with that statement take turns of half a second. A reader queued for them too.

**The fix.** A role that may only read a database takes no turn there. If it writes elsewhere, and what it read has changed, it gets 40001 and takes its chances again.

**The test.** `a_role_that_may_only_read_takes_no_turn_from_writers`.
