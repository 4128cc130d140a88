# Each brought table had a timeout of its own

Kind: bug. Area: security. Status: fixed.

**Found by** an independent test of e8630075, run by a model. A statement with 400 tables of another database ran for 25 s, under a role's ceiling of 1 s.

**Cause.** Each part is sent as a statement, and so was given the whole `statement_timeout`.

**Fix.** After each part, on an owner, a fleet or a shared copy, the session compares the time of all so far with the limit. The part under way and the rest still have a whole timeout each, so a statement can take a few times its limit, but no longer a thousand.

The first try compared two readings of the clock, and `storm_of_shared_reads` caught it: a clock that jumped gave 57014 to a statement of 0.1 s. So one part counts for at most 5 s, or a quarter of the limit.

**Test.** `the_parts_of_a_statement_share_its_timeout`. It costs a reading of the clock for each part.
