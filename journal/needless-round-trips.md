# Round trips that savepoints and sequences did not need

Kind: decision. Area: sessions. Status: current.

**Problem.** ORMs wrap statements in savepoints, and give every table a serial key. Neither is in `bench`. With a bucket that takes
exactly 200 ms, [round_trips.py](../examples/invoicing/round_trips.py) counts what each style waits for. Measured, median of three:

| Round trips | Before | After |
|---|---|---|
| Whole | 1.0 | 1.0 |
| Whole, with a savepoint | 3.0 | **1.0** |
| Whole, two databases | 2.0 | 2.0 |
| Whole, two databases, with a savepoint | 6.1 | **2.0** |
| Whole, with an error under a savepoint | 1.0 | **2.0** |
| Stepwise: SET and two updates; or two reads | 1.0 | 1.0 |
| Stepwise: `FOR UPDATE`, then an update | 2.0 | 2.0 |
| Stepwise: three inserts with serial keys | 4.1 | **1.2** |
| The same with `RETURNING` | 5.1 | **2.2** |
| Stepwise: `DO NOTHING` of a duplicate | 2.0 | 2.0 |
| Stepwise: an insert, and updates in two databases | 3.1 | **2.2** |
| Stepwise: reads and then updates in two databases | 5.1 | 5.1 |

## Savepoints

A savepoint used to make its transaction interactive, and so able to conflict: in `chaos`, about 60% of them got 40001. Now the session
[runs ahead](sessions-run-ahead.md) through SAVEPOINT and RELEASE too, and each pending statement keeps the savepoints that it is under.
If the transaction reaches COMMIT, it is sent whole.

If a statement under a savepoint then fails, the client may roll back to it and go on, so there must be a transaction to go on with.

- *Build one from the failed run's answers.* No second trip, but that run drew sequence values from a counter that it did not keep, so its
  replay would always conflict. Not built.
- **Run it again, interactively.** Nothing was committed or said, so this is exact. It is the one row above that got worse.

After 40003 nothing runs again, and the savepoints are dropped: ROLLBACK TO would claim to undo what may have committed.

## Sequences

An interactive transaction runs twice, so it draws values that a transaction of its own has reserved. Each insert waited for that one to settle.

- *Keep a block of values at the client's node.* Simple, but one client inserting in two styles would see 1, 257, 2. Not built.
- *Wait for all reservations together, at COMMIT.* No gaps, but RETURNING would show a value that might yet go to someone else. Not built.
- **A ceiling.** Each reservation takes just what it needs, and notes that the next 256 values may be granted too. Once such a note has settled,
  later reservations under it are answered at once. If they are lost, to a crash or a rewind, the shard is in a new *era*, and whoever draws
  next skips to the ceiling.

So values have no gaps until a database changes owner or rewinds, and then skip at most 256. The first reservation of an era still waits. A sequence that
descends, cycles or is near its end has no ceiling, and one that was never used interactively has none either.

Two stories lose a reservation under an open transaction. Each of the three ways to get this wrong is caught by about half of their seeds:
`cargo run -p sim -- --broken NAME --seeds 0..100` gave 49 for `grant-above-ceiling`, 51 for `era-outlives-owner` and 49 for `era-outlives-rewind`.

## Left as it is

- A write that changed no rows still makes COMMIT wait. Only the owner knows that it changed nothing else.
- Each ROLLBACK TO replays what stands before it, so the cost is quadratic. 500 inserts, a third of them rolled back, took 1.0 s of CPU against 0.13 s.
