# Plans and connections belong to a schema, and each thread has its own

Kind: decision. Area: sql. Status: current.

## The problem

A node serves thousands of databases, and the median one is used every two seconds. Anything kept per database is cold when it is
needed and is paid for thousands of times. But nearly all of those databases have the same tables.

## Measured

`cargo run --release -p sql --example transactions -- 5000 1 SCHEMAS`, on a machine busy with other work: medians in µs, the lowest of
three runs. The highest were up to twice as much.

| 5,000 databases | Read | Invoice | Payment | Peak memory |
|---|---|---|---|---|
| **One schema, shared** | 6.2 | 18.7 | 12.9 | 342 MB |
| 100 schemas, shared | 8.1 | 24.1 | 17.4 | 367 MB |
| A connection and plans kept for each database | 29.5 | 59.7 | 55.0 | 1,641 MB |
| Every schema different, 128 connections | 93 | 200 | 181 | 426 MB |

The third row is 5,000 schemas with `CONNECTIONS` and `CACHE_BYTES` in `worker.rs` raised until nothing is evicted. Its search of the
pool is linear, which a real design would avoid, so its times are somewhat unfair; its memory, 260 KB a database, is not. With four
threads the first row was 8.6, 19.3 and 13.1. Creating a database with five tables takes about 260 µs.

The last row is the worst case: 5,000 to 10,000 transactions a second on a core. Two fifths of it is SQLite loading the schema and
preparing statements again, and a fifth is our typing. Syntax trees are cached apart from plans, so nothing is parsed twice. The pool
first held 32 connections, and 100 schemas then cost 51, 83 and 76 µs; it now holds 128.

## Two keys

A plan depends on our catalog. A prepared statement also depends on each table's root page. So plans are kept by a digest of the
catalog, and connections by a fingerprint that covers both and sits in the file's header.

Root pages would have spoilt the sharing. SQLite takes a new table's root from wherever the file ends, so one migration over 40,000
databases of different sizes would leave thousands of fingerprints. With `auto_vacuum` on, it keeps roots together at the start of the
file, moving data out of their way, and the same definitions give the same roots whatever came between. A test holds that. It costs a
page of back pointers for every 800 or so: 342 MB against 314 MB above, and no time that showed through the noise (without it, 7.7,
19.4 and 13.4 µs). Those back pointers later proved to stall large databases, and [spare root pages](spare-root-pages.md) replaced them.

## Nothing is shared between threads

One cache behind a lock would be read by every statement. Instead each thread takes a whole worker (connections, schemas, plans) from
a seat of its own. Planning a template once for each thread is cheap, and the first design was not built.

## Literals

The scanner lifts literals without parsing, so it cannot know that one matters to the plan, as in `GROUP BY n % 2` or an index on
`data ->> 'key'`. The planner looks at such a value and records that it did, and the plan then serves only that value. So the scanner
can cost speed by lifting too much, but cannot change an answer. The exception was found by a transcript: `-2147483648` is an
`integer`, though its digits alone are a `bigint`, so those digits are never lifted.
