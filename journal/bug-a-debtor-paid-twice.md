# A tenant that had given its memory back could still lose its sessions

Kind: bug. Area: security. Status: fixed.

**How it showed.** By reading. A pool that is overdrawn [recalls what its largest tenant holds](bug-a-dozen-tenants-took-a-pool.md). If that tenant's large result was read, and the pool stayed overdrawn by others,
a few prepared statements were enough for it to remain the debtor. Its role then lost every session on the node, which freed next to nothing.

**The cause.** A debt ended only with the overdraft, or when the debtor held nothing at all.

**The fix.** It ends as soon as the debtor holds too little to have been chosen. The next tenant that borrows chooses another. That costs nothing.

**The test.** `a_debtor_that_has_paid_is_left_alone_though_the_pool_is_still_overdrawn`.
