# Other statements against PostgreSQL, and reads that are always long

Kind: decision. Area: speed. Status: current.

`pgbench -M prepared` ran each script for 3 s on one node, and on PostgreSQL 15 at a similar rate. The figures are the servers' processor time, in µs for a transaction.
They are single runs of a `--profile quick` build on a busy machine, and include logins and idling. TLS and a merchant's role were not timed.

| | Ours | PostgreSQL |
|---|---:|---:|
| pgbench's own script, step by step | 1,743 | 1,281 |
| Its `select-only` | 91 | 192 |
| An upsert | 114 | 235 |
| A `numeric` debit | 118 | 237 |
| `jsonb_set` | 165 | 267 |
| Inserting a wide row | 152 | 299 |
| A join of 20 rows | 153 | 242 |
| A result of 2,000 wide rows | 9,696 | 6,575 |
| Grouped `numeric` sums of 2,000 rows | 3,937 | 1,748 |
| A `jsonb` search of 2,000 rows | 2,888 | 3,743 |

The two worst ran twice: in place until their budget was spent, and then on a thread. The first try was over a tenth of their profiles.
So a shard now remembers a read that was long four times in a row, and tries only one in twelve of those in place. It is not trusted sooner, because the same
statement may be brief with other arguments, and would then wait for a thread. Writes are left alone, since a thread changes how they take their lock.

| Side by side, twice | Before | After |
|---|---|---|
| Wide rows | 10,230; 9,366 | 8,760; 9,424 |
| Sums | 3,871; 3,461 | 3,254; 2,702 |
| Search | 2,736; 2,049 | 2,805; 1,963 |

The two builds also differed in their scheduler. Sums gained 16 to 22%, and the rest is within the noise. Of a wide result's time, 11% is growing its buffer and 8% is making values of cells that are only copied.
