# `migrate` exited with 0 although a database lacked a file

Kind: bug. Area: operations. Status: fixed.

**How it showed.** A database was restored in place after its visit, while the run waited for another. It was reported as current.

**Cause.** After a round, the run went back only for names that were new to it. The restored database had its predecessor's standing.

**Fix.** After each round it also reads again the ledger of every database that it holds to be sound. That costs one more read of each.

**Test.** `a_database_that_is_replaced_after_its_visit_is_migrated_again`, in `migrate`.
