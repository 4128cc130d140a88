# A prepared statement failed in every database whose types differed from its first

**How it showed.** While a migration had widened a column in only some merchants, a payment between the two kinds got 0A000 however often it was
prepared again.

**The cause.** Types that are described after BEGIN are a guess, which each run checks by inferring them again. Another database infers its own.

**The fix.** Before a guess goes to another database, it is confirmed against what is committed in its first, and then declared like any other types.
That costs one round trip, once for each such statement.
A write that has run in its first database needs none, since the commit checks it there.

**Still open.** Types that come from the transaction's own uncommitted definition cannot be confirmed, so a statement that has not written in that
database still gets 0A000 in another: `known_bug_types_from_a_transactions_own_definition_fail_in_another_database`.

**The test.** `types_that_were_described_in_one_database_serve_in_another`.
