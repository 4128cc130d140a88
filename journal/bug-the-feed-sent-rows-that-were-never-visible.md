# The feed sent rows that row security had always hidden

Kind: bug. Area: security. Status: fixed.

Found by an independent test of the connectors, run by a model.

**How it showed.** One transaction created a table, filled it, and enabled row security, as a migration does. A role with only SELECT could read no row, but its slot was sent them all.

**Cause.** A table is described when its first row changes, and that description said that it had no row security.

**Fix.** Enabling row security, or attaching a table under it, mends the descriptions that the transaction has already captured. That reads its captured rows once. Rows of earlier commits are still judged by the table as it was then.

**Test.** `rows_that_come_under_row_security_before_their_commit_stop_a_reader`.
