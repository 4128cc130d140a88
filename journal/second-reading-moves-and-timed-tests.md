# A second reading of moved tables, seats, guests and the timed tests

Kind: check. Area: testing. Status: done.

The reader wrote none of them, and found one bug, which is partly open: [a COPY of scattered keys outgrows its node](bug-a-spilling-copy-kept-unchanged-pages.md).

## What held

| Fix | Tried on real processes |
|---|---|
| [A lone COPY moves its table](bug-lone-copy-outgrew-a-small-node.md) | Three kinds of key, foreign keys in both directions and to itself, partial and expression indexes, a sequence, a view, and dropped, added and renamed columns. A duplicate, a cancel and a kill on the way. Readers, a writer and an open transaction beside it. Then the past, a copy, a restart, `verify` and `export`. No row changed. Rows that were deleted after a move, or after one that failed, left the bucket |
| A delta that lacks its pages | Only read. It lacks them only beyond the size at which it is staged, and both other ways out assert that it is whole |
| [Guests](bug-whole-transactions-conflicted.md) | 24 sessions of six roles read three busy databases. Their writers kept 79 to 94% of their commits, and a payment across all three 63%. No write failed, or took a second |
| [Seats](bug-two-roles-took-every-seat.md) | 2,131 refused logins on a full node ended no session. Amid as many again, 20 that passed ended 20 |
| [A hung disk at the start](bug-a-hung-disk-kept-a-node-from-starting.md) | With a pipe for every file the node serves, and it stops on SIGTERM, also while it waits |
| [A cold node's memory](bug-cold-transactions-hold-too-much.md) | Two nodes of 256 MiB with 1.5 million customers, offered 5,000 tx/s: the larger took 268 MiB of 320 |
| [A role's debt](bug-a-role-paid-for-a-database-of-its-name.md) | `chaos --hostile 4 --seed 492006`, which had shown that bug, met every bar: 754 MiB of 1,024, and a slowdown of 1.33 |

## The changed tests

| Test | Is it as strict? |
|---|---|
| The four that were known bugs | Yes. Two have the same body, and those of seats and of large statements ask for more. The last rounded its peak down to a MiB, and now rounds up |
| The mistake `pin-without-trace` | Yes. It plants the same line in the same place |
| `chaos`: outages from the whole record | Yes. Any that overlaps an episode counts in full |
| `chaos`: the second look at owners | **Not quite.** A database that nobody claims a second into the fault counts as the victim's. If its owner was healthy and did not answer `status` just then, it is held to the bar for recovery, and not to 2 s |
| `chaos`: the column for reruns | The command is, and still exits with 1. The timed tests are new, and put no bound on the answer to any transaction with a ROLLBACK TO. That is [a known issue](bug-reruns-queue-for-ten-seconds.md) |
| `operations/copies.rs`, `stories/reruns.rs`, `scale soak` | Yes. The old cases keep their limits, and each gained one |
| `answers/scripts.rs` | Stricter, since it could not fail on a difference. A listed line may differ in any way |
| `scale restart` | Its share fetched again is stricter. Nodes now get three tries to give their status, where they had one. The bar on what they say is the same |
