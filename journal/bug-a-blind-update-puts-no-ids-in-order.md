# An UPDATE without RETURNING puts no ids in order

Kind: bug. Area: committing. Status: open.

We found it while mending [the same for locks](bug-a-sequence-was-used-before-the-lock.md). An open transaction adds to a balance without `RETURNING`, and inserts an entry with a serial id and that balance. Another does the same, and commits first.
The balance is right, but the entry with the highest id has the older one. In PostgreSQL the second would have waited.

Such updates keep no other writer waiting, by [design](row-locks.md), while ids are drawn at the statement and not at COMMIT. No fix has been built. To make them wait would hold a busy row to one commit for each round trip.
COMMIT could instead draw afresh the values that its client has not seen, if it also corrected the session's `currval`.

The test is `known_bug_an_update_without_returning_puts_no_ids_in_order`.
