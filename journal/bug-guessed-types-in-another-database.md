# A prepared statement failed in every database whose types differed from its first

Kind: bug. Area: sql. Status: fixed.

**How it showed.** While a migration had widened a column in only some merchants, a payment between the two kinds got 0A000 however often it was
prepared again.

**The cause.** Types that are described after BEGIN are a guess, which each run checks by inferring them again. Another database infers its own.

**The fix.** Before a guess goes to another database, it is confirmed against what is committed in its first, and then declared like any other types.
That costs one round trip, once for each such statement.
A write that has run in its first database needs none, since the commit checks it there.

Types that come from the transaction's own uncommitted definition cannot be confirmed that way. So a step that only checks them joins the transaction in the first
database, and COMMIT repeats it. That adds a field to the peer format.

**The tests.** `types_that_were_described_in_one_database_serve_in_another` and `types_from_a_transactions_own_definition_serve_in_another_database`.
