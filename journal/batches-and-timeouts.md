# A batch reserves its sequence values at once, and each statement has its own timeout

Kind: decision. Area: committing. Status: current.

## Sequence values

**Problem.** Inside a transaction a statement that calls `nextval` stops, has its values reserved, and runs again. Statements that arrive together run
together, so each stop restarted the whole batch. psycopg's `executemany` of 10,000 rows made 50 million inserts, and timed out after 60 s.

| Option | Why, or why not |
|---|---|
| Keep what ran before the stop | Linear, but still a reservation and two calls for each row, and a bucket wait for each 256. Not built |
| Reserve twice as many each time | Few stops, but it leaves gaps where PostgreSQL has none. Not built |
| **Let the lost run go on to the end of the batch, counting** | It already did that within one statement, on made-up values. Chosen |

Made-up values used to start from the pinned counter, which knows nothing of what the transaction has been granted, so they hit its own keys. They now follow the
run's last grant, and the run looks ahead only once it has one. So each sequence takes two reservations, and a session that is alone gets exactly PostgreSQL's values.

Measured with `crates/bucketbound/tests/clients/programs/batches.py` against `bucketbound dev --nodes 2 --latency 20-80ms`, COMMIT included, three runs:

| | Seconds |
|---|---|
| `executemany`, 10,000 rows | 0.58, 0.60, 0.69 |
| `executemany`, 40,000 rows | 1.35, 1.37, 1.71 |
| COPY, 100,000 rows | 0.62, 0.68, 0.77 |
| COPY, 400,000 rows | 1.79, 1.87, 2.25 |

A batch still runs again for each `setval` in it, and twice for each sequence that it uses.

## Timeouts

**Problem.** The session gave a whole call the shortest timeout of its statements, and gave COMMIT's replay one timeout for all of them.

Only the owner knows which statement is running. The engine has no clock, so it publishes a counter and the running statement's timeout, and the task that waits for
the thread looks at those every 20 ms. The session's own deadline becomes the sum of the timeouts, and bounds the waits.
Giving only that sum was simpler, but then one endless statement sent with a hundred brief ones would run for a hundred times its limit.

## No replay on an unchanged database

A part now names the pin that its steps ran on. If the shard's tip has that same content, the owner goes on from the pin's overlay, and only checks deferred keys.

- It compares the images' generations and not their versions, since an empty prepare makes a new version of the same content.
- A snapshot may have been published meanwhile, so the overlay is moved onto the tip's snapshot.
- A transaction's first read moves its pin, and used to replay only the steps that stood. It now replays the undone ones too, or nothing would ever compare them.
- A reservation is a change. So a transaction that draws values after its first batch is replayed, in linear time.
