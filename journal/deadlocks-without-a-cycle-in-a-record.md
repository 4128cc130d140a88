# Deadlocks without a cycle in a record of payments

Kind: check. Area: committing. Status: done.

An independent test of e8630075, run by a model, has 77 clients pay between 32 rows in any order while nodes fail. In two runs, 12 of 46 and 17 of 47 deadlock errors had no cycle among its clients' locks. And two whole payments had no answer in 50 s.

We ran it once after [the fix for payments that draw ids](bug-payments-that-draw-ids-all-but-stopped.md), with a dev build on a machine whose load was 92. It still fails on both counts.

**Most of those deadlocks are real.** Its checker takes only an UPDATE with `RETURNING` to keep writers waiting. But each of its UPDATEs is followed by an insert with a serial id, which locks the row too, and PostgreSQL would lock it at once.
By its rule 8 of 25 had no cycle, and with every UPDATE counted, 2. We did not trace those two. Both ended within a few seconds of a fault.

**No whole transaction conflicted,** of 10,201. No lost write, wrong answer or id out of order was reported.

**Two whole payments again had no answer in 50 s.** Each changes five rows in five or three databases. Their waits spanned a pause of one node for 20 s, and two other faults. Open transactions there hold their rows for up to 6 s while their clients think.
Others of that size committed after 36 to 49 s, and the slowest hundredth of all payments took over 20 s. So we take it for queueing at one row after another, and not for a hang, but have not shown that.

A second run, with a dev build of 8ff18386 on a quieter machine, failed in the same two ways. By the checker's own rule 12 of 46 deadlocks had no cycle, and we did not count again with every UPDATE. Two requests had no answer in 50 s. It reported no other broken promise in 2,080 commits under 14 faults.

**It is no hang, and no plain queue either.** In a third run, of 90 s with six faults, one whole payment over three rows had no answer in 50 s, and five faults fell within its wait.
Meanwhile 27, 8 and 11 transactions that had begun after it committed on those rows, among them whole ones of five rows. So it is overtaken. We suspect that it loses its place whenever a fault or a cycle makes it begin again, and have not shown that.
