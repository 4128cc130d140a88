# Open transactions follow their databases

Kind: decision. Area: failover. Status: current.

**The problem.** A transaction's pin and row locks are in its owner's memory. So adding or draining a node gave 40001 to every open transaction on the databases that moved, a dump among them,
and a job that one worker had locked was given to another.

| Option | Why, or why not |
|---|---|
| The handover waits for open transactions | A queue with busy workers is never without one, unless new ones are held back, and a dump lasts for an hour. Not built |
| The old owner goes on serving its pins | It is about to exit, and the new owner would delete their pages. Not built |
| Run the steps again on the new owner's newest version, and compare | A report on a busy database conflicts every time, and a dump reads everything twice. Used only while the client has had nothing but counts |
| **The client's node keeps the pinned version's stamp, and the new owner rebuilds that version from history** | It is the same snapshot, reads need not run again, and it also works after the owner was killed |

Locks cannot be taken again afterwards, since a rival may come first. So the giver sends them ahead, between its last answer and the next lease. The taker keeps each until its transaction has a pin there, or has ended.
One whose locks have not arrived, as after a crash, gets 40001 at its next statement. A waiter starts again at the new owner with a fresh deadline, and may lose its place in the queue.

A node that is shutting down had given its own clients' transactions 2 s. They now have what is left of 25 s, unless no other node serves.

**Limits.** A rebuilt version is history, so nothing keeps its pages beyond the retention. A node that leaves hands over only the groups that have been used in the last 10 s, or have a lock.

**Tests.** `open_transactions_outlast_their_owner` and `row_locks_are_handed_over`, with three mistakes. With real processes, 6 of 24 databases moved under read-only transactions, and none got 40001.
