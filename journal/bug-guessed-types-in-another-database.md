# A prepared statement failed in every database whose types differed from its first

**How it showed.** While a migration had widened a column in only some merchants, a payment between the two kinds got 0A000 however often it was
prepared again.

**The cause.** Types that are described after BEGIN are a guess, which each run checks by inferring them again. Another database infers its own.

**The fix.** Before a guess goes to another database, it is confirmed against what is committed in its first, and then declared like any other types.
That costs one round trip, once for each such statement.

**The test.** `types_that_were_described_in_one_database_serve_in_another`.
