# Erased bytes stayed behind a long value, or came back with a late PUT

Kind: bug. Area: history. Status: fixed.

Both were left open by [the purge](bug-an-erased-merchant-stays.md).

## The last page of a long value

**Cause.** SQLite neither zeroes a page that one transaction frees and uses again, nor writes all of a value's last page. So that page ended with bytes of the deleted value, and it was in use, so no purge cleared it.

**Fix.** At the commit, the cells of the pages that were written say where each new value ends, and the rest of its last page is zeroed. The fear had been that a written page may be free, and its cells stale.
But SQLite changes its free list only at the head, so each page that was written and is free is listed in a trunk that was written too. Those are left out, and so is any value whose pages were not all written.
Pages that were written unchanged count as well, since a value may be replaced by its own beginning.

**Cost.** Nothing for a transaction that writes no last page, as a payment does not. Any other looks through the pages that it wrote, once. A file of over 96 GiB is left as it is, as for the gaps in its pages.

**Tests.** `a_long_value_keeps_nothing_of_one_that_its_transaction_deleted`, and `long_values_keep_nothing_of_those_that_their_transaction_removed`. That one runs 2,400 random transactions with savepoints, indexes and
a tiny cache, and after each compares every row with plain SQLite and searches every page.

## A repeated PUT that lands after its object was deleted

**Cause.** Nobody listed a database's objects again until it was next written. Logs had the same fault, and it was likelier there: a batch is deleted two seconds after it is stored, and one that came back stayed for as long as its node lived.

**Fix.** No wait is long enough for certain, so we do look for ever, but each gap is twice the last. The first is the retention, from a minute to a day. What lands late then stays about as long again.

| What lands | Who finds it |
|---|---|
| Pages or a manifest | The owner's expiry, which is repeated so. With no owner, the walk through unowned names, which is too |
| A batch or segment of a live log | Its compactor, each hour. It confirms before it deletes, since a recovery's segment lies in the same folders |
| One of a log that has been collected | That walk. Each folder is for one node |

**Cost.** Five LISTs an hour for each node. For a database that stays idle for a year, nine more expiries of about three LISTs, and as many more walks for each node. A walk takes one more LIST for each unowned name, or eight
if it is large or dropped, and 512 for the whole cluster. A successor's first expiry of a database takes one more.

**Tests.** `a_late_upload_does_not_outlive_its_database` and `a_late_batch_or_segment_does_not_outlive_its_database`.
