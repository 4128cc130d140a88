# Less work for each value, counted in instructions

Kind: decision. Area: speed. Status: current.

Times on a busy machine differ by half, so `crates/sql/examples/instructions` counts under Valgrind. These are `quick` builds, which inline less than a release does.

| Thousands of instructions | Before | After |
|---|---:|---:|
| Three reads | 49.6 | 43.7 |
| An invoice | 146.0 | 138.4 |
| A payment | 96.9 | 94.2 |
| pgbench's own script | 155.0 | 149.8 |
| An upsert | 55.4 | 54.1 |
| Inserting a wide row | 171.0 | 160.7 |
| A join of 20 rows | 213.0 | 179.5 |
| `jsonb_set` | 111.3 | 111.7 |
| A result of 2,000 wide rows | 32,723 | 21,924 |
| `numeric` sums of 2,000 rows | 17,281 | 15,017 |
| A `jsonb` search of 2,000 rows | 18,891 | 18,579 |
| Updating 2,000 rows | 13,833 | 12,211 |

The changes were built together, so **we have no figure for each by itself.** SQLite is compiled without its shared cache, UTF-16, tracing and armour. A client's fields are copied from their cells.
The usual spellings of integers, times and uuids skip the general parsers, and amounts that fit a word skip long arithmetic. Sums of `int4` are SQLite's own. Rows in a row with one parent look it up once.

**We hoped to find waste in the programs that SQLite runs, and the profile shows little.** Its interpreter takes 7 of an invoice's 146. The delta takes 32, writing pages 16 and SQLite's journal 11 or more.
The whole engine is some 10 to 30 µs with warm caches, so no saving of instructions here can take a node from 170 µs to 75.

SQLite's `sum` first gave a wrong answer as the argument of an inlined function, because aggregates are recognised there by their names. A written case caught it.

## Through drivers

As a merchant's role, over TLS, by `pgbench -M prepared`. These are single runs of the server's processor time in µs, at a load average of 80. They are short and include idling, so the first five say little.

| | Before | After | PostgreSQL |
|---|---:|---:|---:|
| pgbench's own script, step by step, one client | 2,000 | 4,100 | 567 |
| Its `select-only` | 159 | 147 | 91 |
| An upsert | 272 | 378 | 162 |
| A join of 20 rows | 350 | 241 | 103 |
| `jsonb_set` | 212 | 394 | 172 |
| 2,000 wide rows | 12,000 | 9,300 | 5,800 |
| The same by psycopg, in binary | 8,333 | 5,833 | 5,500 |
| `numeric` sums | 4,100 | 4,300 | 1,500 |
| A `jsonb` search | 3,400 | 3,400 | 800 |

The writes that rose did not in instructions, and we did not repeat them. Afterwards we shortened the reading of `jsonb` strings and stored amounts, without measuring again.
