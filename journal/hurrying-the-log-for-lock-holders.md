# A log does not keep the holder of a row lock waiting for company

Kind: decision. Area: speed. Status: current.

The gap is now [3.5 to 6 ms](shorter-waits-for-interactive-steps.md).

## The problem

Sixteen workers with SKIP LOCKED did 91 jobs a second, where the goal is 120. A job waits for two writes of the log, and a log with so little to write leaves up to 60 ms between them, to save requests.
That suits a client that holds nothing. One that holds a row passes its wait on to everybody behind it.

## What was built

The read that takes a lock, and the commit that ends it, cap the gap before the next batch. Whole transactions never do, so month-end's bill stays as it was.

| Longest gap | Jobs a second | With leased reads | One contended row, commits a second |
|---|---:|---:|---:|
| 60 ms, as before | 91 | 160 | 11.7 |
| 20 ms | 119 | 217 | 13.7 |
| **15 ms** | 128 | 227 | 15.6 |
| Goal | 120 | 180 | 11, as PostgreSQL with a log as slow |

These are on the simulator's clock, with three nodes and a bucket of 20-80 ms (`sim/tests/row_locks.rs`, one seed).
Three real nodes of a dev build, with a Python client on a machine under a load of 25 to 60, gave less. Each cell has three runs of 8 s, and no job was given out twice.

| Longest gap | Jobs a second | With leased reads | One contended row |
|---|---:|---:|---:|
| 60 ms | 85-86 | 150-158 | 10.9-12.8 |
| 20 ms | 116-118 | 206-216 | 13.8-14.9 |
| **15 ms** | 116-119 | 198-208 | 13.9-14.3 |

So there the first goal is still just missed, and 15 ms is no better than 20.

## What it costs

A lightly loaded node whose clients lock all the time sends up to 67 PUTs a second, where it sent 17. At $5 a million, that is at most 90 cents more an hour.
A node that is busy anyway sends no more than before. We did not try 10 ms, which would be $1.50.
