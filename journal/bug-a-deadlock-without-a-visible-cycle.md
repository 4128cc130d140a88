# A deadlock without a visible cycle

Kind: bug. Area: committing. Status: open.

Found by an independent checker of clients' records, written by a model, in one run of 2,870 commits under 14 faults.

**How it shows.** Two of four nodes had been cut apart for 16 s. A transaction updated two rows of one database, and got 40P01 after 1.3 s. The only other that wanted both took them in the same order, and had been open for 11 s. Nothing wrong was stored.

**Cause.** It is not traced, and has no test. We guess that the other had lost its first lock in the fault, and asked for it again while it held the second. The record does not say when locks were granted.
