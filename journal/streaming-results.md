# A query gives its rows a window at a time

Kind: decision. Area: sessions. Status: current.

## The problem

A cursor, a portal and `COPY (SELECT ...)` made their whole result first. On 8 million rows they got 53200 after 30 s. Only a plain table could be [dumped in slices](dumping-in-slices.md).

| Option | Why not |
|---|---|
| Go on after the last key | A join or a sort has no such key |
| Keep SQLite's statement open between calls | Stored code, the account and the sorter's files all keep their state on one thread's stack or in its locals |
| Write the result to disk | The first row comes only after the last is made |
| **Number the windows, and keep a waiting thread as a cache** | Built. The others were weighed on paper |

## What was built

A statement asks for window *n*, and passes over the earlier ones. So it is still a function of its image, and replays, takeovers and the past needed nothing new. Windows have 64 KiB, 256 KiB and then 1 MiB.
Each answer has a hash of all the rows so far. A transaction therefore keeps one step for a cursor, and a query that had to start again is seen to fit.

The owner keeps the query waiting on a thread of its own, which runs only while one of the tenants' threads waits for it. That keeps both the fair shares and the simulator's replays. Its sorts go to the cache's disk.
A cursor WITH HOLD becomes a read of the past at its commit, and an exported snapshot is the name of a moment.

`scale large --large 1GB --memory 256MiB` ran once, in a dev build on a machine under a load of 60 to 80. The first rows came after 0.11 s, and all after 26 s.
The database's own 1,600 transactions a second had a p99 of 99 ms meanwhile, and no node passed 300 MiB.

## What went wrong

- A query of the past has no pin to end it, so it stayed for a minute after its client had gone. `storm_with_cursors` found that in 2 seeds of 16. It now ends with the claim of its connection.
- With no retention, a cursor WITH HOLD failed with 22023, about a moment that its client had never named. That was 5 seeds of 120. It is now 72000.
- `FETCH ABSOLUTE -2` did not look for the end. The comparison with PostgreSQL found that.

## What is left

- Making a window and sending the last do not overlap.
- A replay at COMMIT sorts in memory, and so does a first window that goes with other statements.
- A VOLATILE function of the user's turns windows off, since it might write.
