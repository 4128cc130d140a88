# Less work round SQLite for each statement

Kind: decision. Area: speed. Status: current.

A statement was already planned once for each shape and schema. What remained was the work of running that plan. None of the steps
below knows any particular statement.

1. **Expressions in Rust** (bf54908d). `plan::Direct` covers AND, OR, NOT, IS, CASE, COALESCE, NULLIF, IN, ANY and domains, so a CHECK, a default or a
   step of a stored function needs no SQLite statement. Subqueries, comparisons of written-out rows and volatile values for a domain still do.
2. **Our own cache of prepared statements** (dc7af2a2). rusqlite's hashed a statement's whole text at each use.
3. **One UPDATE** (9877e5b2), where each row's fate depends on that row alone: no key changes, nothing is volatile and nothing else is read. SQLite finds the row and calls us
   for its new values, so constraints are still ours. Only the columns that something needs are decoded. `tests/engine/in_place.rs` runs each statement
   both ways and compares answers and stored rows. With `Writer::is_watched`, every changed row goes through `Changer::apply` as before.
4. **Values** (43e4eda9). Numerics, times and uuids are read and spelt without the general machinery, and a member is taken from stored `jsonb` without parsing the rest.
5. **No journal in SQLite** (08516453, taken out in a682f6b4). See below.

## Each step's gain

`cargo run --release -p sql --example workloads` gives the thread's processor time for a transaction in the engine, with its log entry. There is no network, session or bucket in it.
These builds were optimised, without link-time optimisation or the recorded profile. The machine was overloaded, and runs made in turn differed by 50%, whichever the build.
So all six builds ran each workload at the same time on one core, for 0.7 s, and we did that three times. The times are the three medians, in µs.
Each step's column has the least and the greatest change from the build before it, in percent. We kept steps 1 to 4.

| | Before | 1 | 2 | 3 | 4 | After | 5 |
|---|---|---|---|---|---|---|---|
| billing: three reads | 12.3; 12.4; 8.9 | -2 to +1 | -7 to -6 | +1 to +3 | -6 to -3 | 10.9; 10.9; 8.3 | -2 to -1 |
| billing: an invoice | 30.9; 32.3; 30.1 | -1 to 0 | -5 to -1 | -7 to -2 | -2 to +3 | 27.8; 29.5; 28.4 | -7 to -6 |
| billing: a payment | 15.8; 23.3; 16.6 | -2 | -5 to -4 | -15 to -14 | -1 to +2 | 12.9; 19.0; 13.3 | -9 to -8 |
| pgbench: select only | 2.6; 2.5; 3.8 | -5 to 0 | -8 to -3 | 0 to +4 | -4 to 0 | 2.4; 2.3; 3.5 | -3 to 0 |
| pgbench: its own script | 21.5; 20.7; 32.5 | -2 to -1 | -6 to -4 | -16 to -14 | -3 to 0 | 16.9; 16.3; 25.6 | -10 to -9 |
| ledger: a guarded numeric debit | 10.8; 10.8; 11.0 | -1 to 0 | -5 | -29 to -28 | -7 to -5 | 6.9; 7.0; 7.0 | -7 to -4 |
| ledger: an upsert | 7.6; 7.7; 10.8 | -6 to -5 | -6 to -3 | -1 to +2 | -4 to -3 | 6.7; 6.6; 9.5 | -7 to -4 |
| ledger: inserting a wide row | 25.2; 27.7; 35.4 | -2 to 0 | -2 to -1 | -2 to 0 | -11 to -9 | 21.6; 24.5; 30.4 | -8 to -6 |
| ledger: updating a wide row | 9.7; 8.4; 11.5 | -2 to 0 | -6 to -4 | -29 to -24 | -3 to +6 | 6.3; 6.0; 8.3 | -10 to -5 |
| ledger: a join of 20 rows | 63.0; 44.8; 43.9 | +1 to +2 | -2 to -1 | 0 to +4 | -27 to -21 | 47.9; 35.5; 35.8 | -4 to +1 |
| ledger: jsonb_set | 13.5; 13.7; 13.8 | -2 to 0 | -6 to -4 | -16 | -8 to -6 | 9.9; 10.1; 10.1 | -6 to -4 |
| ledger: a result of 2000 wide rows | 6,436; 6,769; 7,002 | -2 to +1 | -3 to 0 | -1 to +6 | -64 to -62 | 2,413; 2,560; 2,604 | +3 to +6 |
| ledger: numeric sums of 2000 rows | 4,146; 2,740; 3,659 | +3 to +13 | 0 to +1 | -5 to +6 | -44 to -37 | 2,534; 1,690; 2,481 | -1 to +1 |
| ledger: jsonb search of 2000 rows | 5,580; 5,131; 5,449 | -5 to +2 | 0 to +3 | -2 to 0 | -72 | 1,505; 1,469; 1,554 | -2 to 0 |
| ledger: updating 2000 rows | 7,924; 6,520; 7,283 | -1 to +3 | 0 to +2 | -82 to -81 | -3 to -1 | 1,487; 1,244; 1,326 | -10 to -9 |
| queue: a page beside a partial index | 4.8; 3.4; 3.6 | 0 to +3 | -6 to -2 | -2 to 0 | -3 to 0 | 4.5; 3.3; 3.4 | -2 to 0 |

Step 1 gains next to nothing here, and sums of numerics were slower after it in all three runs, for no reason that we found. It is kept for stored functions.
We did not measure these steps on a whole node, where the engine is a small part of a billing transaction's cost.

## What lost, and wrong guesses

- **No journal** saves 1 to 2 µs of a small transaction that writes. But SQLite leaves a rollback without a journal undefined, and once a large write has spilled, the journal is all that
  can undo it. The tests of answers passed; the tests of spills were not run. That is too much risk for the gain.
- **Finding a plan by its template's address** was planned, and not built. Finding it by its text was 0.5% of a profile. The look-up that cost something was rusqlite's, at 3.5%.
- **We expected to remove most of the 50 µs** that a node spent in and round SQLite. With warm caches the whole engine takes half of that. In a profile of one node with 3,000 merchants,
  `memmove` was 4.2%, finding a page in its version 3.1%, `memcmp` 1.6% and `sqlite3VdbeExec` 1.3%. So the rest seems to be the wait for memory, and the next thing to try is to change a shard's newest pages in place.
