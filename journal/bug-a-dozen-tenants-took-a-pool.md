# A dozen tenants could take a whole pool of memory

Kind: bug. Area: security. Status: fixed.

**How it showed.** Two tenants took seven eighths of a pool, and ten more the eighth that is kept for the modest. Everyone else then got 53200 for anything that is counted.

**Cause.** Only idle transactions ever gave memory back. No rule for granting can mend that: whoever comes first would have to be refused on an empty node.

**Fix.** A modest tenant that finds no room may overdraw the pool by an eighth, if another holds over twice the modest share. The one that holds most is then the pool's debtor. Its running statements
are refused at their next review, its readers and open transactions are evicted, and a merchant that stays in debt for requests and results loses its sessions on that node.

**Cost.** Each pool may hold an eighth more for a moment. The largest statement can now fail because of others, where the others used to fail because of it. Some 64 tenants that are all
modest can still fill a pool, but then none has more than its share.

**Tests.** The three in `account/tests/sharing.rs`, and `a_role_that_keeps_what_the_modest_need_loses_its_sessions`.
