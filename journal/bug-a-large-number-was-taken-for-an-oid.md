# A large number in a catalog query led it to the last statement's merchant

Kind: bug. Area: sql. Status: fixed.

**How it showed.** With `search_path = shop`, after a statement on `mill.t`, `SELECT ... FROM pg_sequences WHERE max_value = 2147483647` listed the sequences of `mill`.

**Cause.** A query by oid follows the statement before it, and any number large enough passed for an oid unless it was a bound. Even `>=`, `<=` and `!=` were missed, since the scanner
takes each sign by itself.

**Fix.** A bound is no oid, and nor is a number that is compared with a column of the catalogs that holds no oids. A real oid [has since come to say](bug-an-oid-was-read-in-another-merchant.md) which database it is from.

**Test.** `a_large_number_that_is_no_oid_does_not_lead_to_the_last_database`.
