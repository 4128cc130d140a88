# The audit accepts a deadlock only with its cycle

Kind: check. Area: testing. Status: done.

The audit took any 40P01 of an open transaction's write on trust. `audit/deadlocks.py` now looks in the record for a ring of transactions that, at one moment, each wanted a cell that the next had changed. A forged 40P01 tries that check.

One run, of seed 1 at a load average of 130, had 100,948 transactions and 28 deadlocks. The record shows the cycle of 27.

**That run failed,** and was not run again. The last 40P01 came for a SELECT, which the audit has never allowed. An UPDATE was sent right behind it, in a transaction that had read another database. `lock_and_move_jointly` takes such a group's locks before any of it is answered, so its error falls on the first statement. Seven refusals under overload also took up to 7.6 s, as [they have before](the-check-of-packs-the-feed-and-upgrades.md#runs-under-faults) on a busy host.
