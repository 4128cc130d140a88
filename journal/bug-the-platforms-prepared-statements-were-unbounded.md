# The platform's prepared statements were counted nowhere

Kind: bug. Area: security. Status: fixed.

**How it showed.** By reading. Each session may keep 96 MiB of them, so a pool whose driver prepares a statement for each of 40,000 databases takes tens of megabytes on every connection, until the node is killed.

**Cause.** They were left out of the pool for requests and results, so that no tenant could take their room, and were then put nowhere else.

**Fix.** They have a bound of their own, a quarter of `--memory` and at least 128 MiB. They are in the ledger, and the cache shrinks by them. A small unnamed statement is never refused.

**Cost.** Beyond the bound a Parse gets 53200.

**Test.** `the_platforms_prepared_statements_share_one_bound`.
