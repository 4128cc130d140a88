# An account for every statement

Kind: decision. Area: security. Status: current.

## The problem

Any login could kill or freeze a node with a few hundred bytes of SQL (issue 13). One `LIKE` ran for minutes beyond any
cancel. Twenty columns of `repeat('x', 6e7)`, a cast to `jsonb`, or a regular expression with many groups took 4 to 5 GB.
A thousand `JOIN`s overflowed the parser's stack. An interactive transaction wrote 3 GB past a limit of 256 MiB.

There were limits, but each stood where somebody had thought of it: 64 MiB for a function's result, 256 MiB for rows
that we held, a billion steps for some searches, 256 MiB for a scratch file. Nothing counted their sum, SQLite's own
heap, or the statements beside this one. A cancel was seen only between SQLite's instructions.

## What we chose

A thread opens one account (`crates/account`) around a run, and everything below finds it through the thread.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How is memory known? | The allocators add to a thread-local number. SQLite's goes through ours | Counting by hand is what had failed. A process-wide count cannot say whose bytes they are |
| How is it refused? | SQLite gets a null. Rust cannot, so each step looks at the count, and code asks before it makes something large | Unwinding out of the allocator: release builds abort, and C frames are in the way |
| How does code find the account? | Through the thread | A parameter reaches neither the allocator, nor a collation, nor `Display`, nor the parser |
| What of code that cannot fail? | It stops short with nonsense. A refusal is final and voids the run, and nothing enters a cache after one | Making comparison, formatting and decimal arithmetic return errors would have touched every file of `values` |
| Steps or a clock? | Steps | A clock would keep the simulator from replaying a seed |
| Is a limit's error an answer? | No: it is a `Stop`, like a cancel | It depends on what else is running. As an answer, a replay at COMMIT would compare it, and report a conflict that no retry could cure |
| Who gets the node's pool? | A database may hold three times what it leaves free | A fixed half lets two take everything. An equal share for each of 40,000 is no use to any |
| Regular expressions | The library compiles, and our own hundred lines search | Its searches cannot be stopped. Refusing by pattern size times text length would refuse ordinary patterns on long documents. Ours has no fast paths, so expect tens of nanoseconds a byte (an estimate) |

A run's first 4 MiB do not touch the pool, and an inline run that wants more starts again on a thread of its own. So the
main job takes no lock for any of this.

## What surprised us

- **rusqlite aborts if SQLite runs out of memory while handing over a text.** So SQLite may be refused only while a
  statement is prepared or stepped, and not inside our callbacks (`heap::may_refuse`). We found that by reading.
- **One of SQLite's instructions can be a comparison of 60 MB**, with no allocation and no callback. An instruction now
  costs more steps the larger SQLite's largest block is, and the progress handler runs every 32 instructions, not 1,000.
- **The caches were guessing.** A plan was reckoned at 20 times its template, but twenty bytes can name a view that
  expands to 16 MiB. Plans and trees are now measured, and so is what SQLite keeps in each connection.
- **The generated test found a cubic loop that nobody had reported**: `CREATE TABLE` with 1,500 `REFERENCES` spent 2 s inventing
  names, on a serving thread. Freeing millions of shelved rows took 0.4 s after a stop, so they are now one vector.
- **Scratch files have no bound outside an account.** An older test of the page store sorted without end and without one,
  and ran until it was killed. Every run of the engine has an account, and that test now opens one.

## What it costs

Instructions inside `Engine::run`, for the 150,000 reads, invoices and payments that end this example, counted by callgrind:

    cargo build --release -p sql --example transactions
    valgrind --tool=callgrind --toggle-collect=sql::engine::Engine::run \
      --dump-before='transactions::measure::{{closure}}' target/release/examples/transactions 200   # the last dump

| | For each transaction | |
|---|---|---|
| `c31a4db` | 64,600 | |
| Just before memory was measured | 65,200 | |
| First version | 71,400 | Over a quarter of the rise was mimalloc's path for aligned blocks, which its Rust crate takes for every block |
| With plain `mi_malloc` where that is aligned enough | 68,300 | 4.7% more than before. The rest of the node's allocations take the shorter path too |

Those 3,000 instructions are about a microsecond, and a node spends some 250 µs on a transaction of the main job. So we expect
about half a percent. That figure is modelled, not measured on a cluster.

## What it holds to

Measured in a debug build on a busy machine, with values of up to 60 MiB, a limit of 480 MiB, and a stop at a random moment:

    HOSTILE_MIB=60 cargo test -p sql --test hostile -- --nocapture

| | Cases | Worst | Which |
|---|---|---|---|
| An inline run gives up | 4,600 | 22 ms of processor time, and most under 5 | Planning over a table of 1,000 columns; the first use of a table of functions |
| Time to stop, values of 1 MiB | 1,800 | 137 ms, and all others under 60 | A `WITH` that doubles at each member |
| Time to stop, values of 60 MiB | 1,700 | 384 ms; about 40 cases over 100 ms | One pass of a library over one such value, such as validating JSON. SQLite planning over tables of 1,000 columns |
| Peak memory | 6,000 | 1.75 times the limit | A vector that doubles just before the account looks |

So the aim of 100 ms holds for ordinary values, and not for the very largest.

On a real node with `--memory 512MiB` and an empty cache, eight connections to four databases sent the reported statements
together, one kind after another: the twenty columns, the cast, the regular expression, an endless sort, an endless insert and
the `LIKE`. Each got 53200, 53400 or 57014, and resident memory peaked at 352 MiB (one run, of a debug build). An insert of
105 MB then succeeded.

## What is still open

- A row of long comparisons and a wait for a page both ignored a stop. They were [mended later](attacking-the-limits.md#stopping).
- Making a log entry from the pages that a run wrote comes after the run, and is not on its account.
