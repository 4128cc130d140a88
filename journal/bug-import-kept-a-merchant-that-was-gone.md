# `import` kept a merchant that the source no longer had

Kind: bug. Area: operations. Status: fixed.

Found by an independent test of e8630075, run by a model.

A schema was renamed at the source between two runs. The second imported the new name, left the old database, and exited with 0, so that merchant's money was counted twice. A run went by the source's present list alone.

It now also lists the cluster's databases that match, before it loads and again before it finishes. One that the source lacks, and whose marker names this source, is refused by name. We do not drop it, since it may have been written. The test is `a_merchant_that_the_source_no_longer_has_is_named`.

With `--public`, a function of `public` whose search path began with a merchant's schema came to read the table of `public`. That schema's text needs no change, so it had skipped the check of names as well. It now gets that check, also if its body sets the path: see `a_function_of_public_that_may_read_a_merchants_namesake_is_refused`.
