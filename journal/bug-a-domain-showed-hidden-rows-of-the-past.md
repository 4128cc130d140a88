# A domain's check showed hidden rows of the past

Kind: bug. Area: security. Status: fixed.

An independent test of clients, run by a model, had a reader declare variables of a domain under `bucketbound.as_of`. Its check read a view of a table with row security, and so told which values had been there.

**Cause.** A check's rights are tested as it runs, by `check_sees_whole`, which lacked the rule that nothing lends the past of such a table. **Fix.** Both tests of rights now share that rule.

**Test.** `a_domains_check_lends_no_hidden_row_of_the_past`.
