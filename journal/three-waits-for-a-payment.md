# An interactive payment keeps its four waits

Kind: decision. Area: committing. Status: current.

**The problem.** A payment that locks a row in each of two databases waits for the bucket four times: at each first read, and twice to commit. We hoped that the second read could reuse a confirmation that its owner had sent since the transaction began.

**That is not safe.** `models/shared_confirmation.py reuse-always` finds this in seven steps. The reader's first owner confirms, and is then replaced without knowing. Its successor pays the second database, whose owner is sound and confirms.
The reader is then shown the credit without the debit. So the second wait is also for the *first* owner, which must confirm again (`only-b-confirms`). A date on the confirmation does not show that it came after the beginning either (`after-by-stamps`).

**A narrower rule is safe,** in that model: reuse the confirmation if the second database has not changed since the transaction began. We did not build it.

- It does little for the p99. At 30,000 tx/s with Zipf 0.8 over 40,000 merchants, a merchant drawn for a payment is written within the 60 to 100 ms of the first wait 26 to 31% of the time, by arithmetic. Those payments still wait four times, and the slowest 1% are among them.
- The second owner does not hear of the transaction until its read arrives. To prove both "confirmed since" and "unchanged since", every call and reply between any two nodes would have to carry its owner's position, and each session would have to note all of those as it begins.

Reading the second database as it was at the beginning would always do, but a lock needs the newest row, and owners keep no such versions.

[Checks by GET](confirming-reads-by-get.md) shorten the first two waits instead, on a bucket whose GETs are quicker. To take a wait out at 20-80 ms, a session must accept answers that only its COMMIT vouches for.
