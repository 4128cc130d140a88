# An UPDATE starved among those who draw ids

Kind: bug. Area: committing. Status: fixed.

An independent test of e8630075, run by a model, found it with no fault. Six sessions update one balance and draw an id. A seventh reads two databases, and updates the same balance without `RETURNING`. It got 40001 most of the time, and 0.2.0 gives none.

A step that has waited moves its snapshot, and asks for its locks again there. Its lock was granted together with its rivals', and one of them had drawn by then. A shared lock did not count as held beside a drawer's, so the step queued again, sixteen times.

A lock that a step has been granted now counts as held for that step: `Holder::ask` in `node/src/shard/row_locks.rs`. Its COMMIT still waits for the drawer.
[Turns](bug-payments-that-draw-ids-all-but-stopped.md) also serve such a row's waiters one at a time, in order. On real nodes the seventh session committed 85 times in 20 s, with no error. That is its share of a row that commits once for each round trip to the bucket.

The test is `an_update_does_not_starve_among_those_who_draw`, in `sim/tests/locked_code/payments.rs`.
