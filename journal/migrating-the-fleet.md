# Migrating 40,000 databases, with a ledger in each and no lock

Kind: decision. Area: operations. Status: current.

## The problem

A schema change was 40,000 jobs for the customer. Flyway and its kin work on one database, but each takes an advisory lock, which here costs a commit, and then
sends a statement at a time, so that it conflicts with a busy merchant's own writes. We wanted each file applied exactly once whatever is killed,
2,000 databases in 15 s, and 40,000 in two minutes beside month-end.

## Options

Those without a number fell on paper.

| Question | Chosen | Not chosen |
|---|---|---|
| Where is the record? | A table in each database, written in the file's own transaction | One table for all is out of the merchants' reach. But every file becomes a transaction across databases with one hot row set, and a database that is restored, or dropped and made again, disagrees with it |
| What keeps two runs apart? | The transaction's first statement fails unless the ledger holds exactly the files before this one | A lock does nothing for a commit whose answer was lost, so the guard would be needed anyway |
| Which connection? | One to each database. Only the ledgers are read through a pool | A pool to `postgres` with `search_path` saves a login for each. But there `public.t` is another database's table and `DROP SCHEMA audit` drops a merchant |
| When are ledgers read? | All of them, before the first write | Reading each just before its write would give an edited file to half the fleet before noticing |
| What is a schema compared with? | The hash that most databases recorded after the same file | Its own record takes in whatever was altered before the run. The others' present schemas miss a change that was made everywhere |
| Who computes that hash? | The first few hundred, until nine in ten agree | Every database: the query takes a node 3.0 ms, and 2.3 ms when rewritten without joins. A whole run of three small files took 5 ms for each database, hash included |
| What does a dry run do? | It reads | Running the files and rolling back would find failing merchants, but `setval` is never rolled back. The canary does that job |
| What follows a canary? | Nothing | Going on by itself leaves nobody time to look |

**A large index** can be built only in [a transaction of nothing but `CREATE INDEX` and `ALTER TABLE`](large-indexes.md), and a ledger's `INSERT` spoils that. We did not want
nodes to know about the ledger. So when such a file meets a limit, its failure is recorded, and it runs again behind an `ALTER TABLE ... TYPE ... USING` that marks that
line as applied. Only a large merchant pays for the second try.

## Measured

Single runs of a release build at `--concurrency 256`, with no password or TLS, over a bucket at 20-80 ms. The cores ran everything, and the rest of the machine was busy.
The 2,000 had three files: a column, a table with an index, and a table with a row. The 40,000 had only the first.

```sh
bucketbound dev --nodes 4 --dir data --port 5544 -- --memory 2500MiB --threads 4 &
nodes=127.0.0.1:5544,127.0.0.1:5545,127.0.0.1:5546,127.0.0.1:5547
bucketbound bench --addresses $nodes --prefix m --rate 30000 --duration 115s --json &
bucketbound migrate --url postgres://$nodes --databases 'm?????' migrations    # 35 s into the run, and then with --status
```

| Databases | Cores, nodes | Month-end | Migrating | Its p99 in each second | `--status` | Its p99 in each second |
|---|---|---|---|---|---|---|
| 2,000, each computing its hash | 4 shared with builds, 3 | None | 5.5 s | | 2.8 s | |
| 2,000 | 14, 3 | None | 4.0 s | | 1.8 s | |
| 40,000 | 14, 4 | 30,000 tx/s | 31 s | 154 to 178 ms, once 209 and once 250 | 30 s | **252 to 351 ms** |
| 40,000 | 4 shared with builds, 3 | 4,000 tx/s | 56 s | **171 to 2,039 ms** | 67 s | **Up to 15 s** |

Every answer was right. Both times meet their targets. The p99 held during the migration where there were cores to spare, and not where there were none.
`--status` broke it in both, which took the whole 14-core run's p99 of payments to 256 ms. So `--status` now defaults to a quarter of the concurrency. **That has not been measured,**
and neither has a migration beside the full 60,000 tx/s.

## Can the tests fail?

`cargo test --workspace --test migrate` puts a proxy before a node, which holds files' transactions back or drops their answers. So each fault strikes in the middle of a run
whatever the timing. We broke the code twice. Without the guards and the reset of the session, five tests failed: the lost answer, the two runs, the paused node, the large index and the
file that changes its settings. With the ledger's line committed before the file, six did, among them the killed command and the killed node.

## What we got wrong

- **We listed databases from `postgres`,** which a role with rights on a few databases may not read. Its test passed at first, because it looked only for "permission denied".
- **We took the schema's hash to be free,** and found its cost only when `--status` took the nodes 7.3 s of CPU, where reading the same 2,000 ledgers took 0.3 s.
- The driver logged each of the server's notices, which would have been a line for every merchant.

## Still open

- The command keeps its concurrency however busy the nodes are.
- A merchant that deletes the last lines of its ledger gets those files again. It could have run them itself, and no other merchant is touched.
- Two runs that start together with different texts of a new file can each win some databases. The next run names them.
