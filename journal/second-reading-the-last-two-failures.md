# A second reading of a replaced story, a seed left open, and three late fixes

Kind: check. Area: testing. Status: done.

The reader wrote none of them.

## The story about panics was wrong, and its replacement is as strict

[It timed writes behind a rerun.](bug-a-story-timed-writes-behind-a-rerun.md) No document promises a write in 400 ms, and [docs/transactions.md](../docs/transactions.md#whole-transactions)
says that writers wait for a rerun. That wait is new, and is a recorded cost of a fix. We planted three leaks, each of which kept a lock for a second after a panic:

| Planted | Seeds that failed the old story | The new story |
|---|---|---|
| The lock under which the statement panicked | 40 of 40 | 40 of 40 |
| The same, only in a payment | 39 of 40 | 40 of 40 |
| The lock of the payment's other database | 39 of 40 | 40 of 40 |
| Nothing | 7 of 200 | 0 of 400 |

A brief leak that needs both a panic and a rerun would pass, since the second half is not timed. The old story could not tell that from the rerun's own wait.

## Seed 1445 is properly left open

The range is unchanged. Only that story, seed and whole message are let through, and the `known_bug_` test fails if the seed passes.
The seed fails as [its entry](bug-reading-a-long-log-crowds-a-narrow-link.md) says: a node dies, hundreds of reads of its segments follow, and connections are reset, one of them for a live log.
With the attempted fix there are no such resets after the death, and the bulk writers starve. We did not count the connections.

- The two runs part before the last squeeze, which lasts 2.0 s in one and 3.4 s in the other. So they do not show how much the attempt helps, or that it causes the starving.
- The story stops at this failure, so the seed's later checks are not made.
- The long storm reaches seed 1445 only with 30 cores or more. The `known_bug_` test runs it on any machine.

## The three fixes

We found nothing that harms safety. These points come from reading, and were not reproduced.

- **Handing a payment back** (`d16db02`) cannot go on for ever: the gateway takes it for a busy lock, backs off, and gives up 4 s after it began.
  But the new call lacks the older one's check of the time. A payment that spent over 4 s opening its databases, and is then handed back, gets 40001 without another try, where it could have committed.
  Adding `!self.is_out_of_time(began, progress)` to the condition would mend that.
- **The deadline for reruns** (`2b49964`) is sound. Waits are counted in whole seconds, so a run can wait for nearly 11 s where the documents say 10.
- **Repeating an upload on a wide link** (`c7e0971`) is sound, and seed 1316 fails before it and passes after. That is its only test, and the long storm reaches it only with 22 cores or more.
