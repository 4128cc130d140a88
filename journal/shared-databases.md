# A shared database is read where the client is, and checked where the write is

Kind: decision. Area: committing. Status: current.

Every invoice may read a table of rates. As [an ordinary join](statements-over-several-databases.md), each such write is a payment that takes that one database's lock, and waits three times for the bucket.
[The manual](../docs/across.md#shared-databases) has the interface, `node/src/shard/sharing.rs` the rules, and `models/shared_copies.py` checks them.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Each owner attaches its copy, and runs the whole statement | The binder would need two catalogs. An open transaction would have to pin a version of the copy, and take it to the next owner |
| The client's node holds a read lock for as long as its request lasts | If that node dies, its requests may still commit at living owners. So the owner has to check something anyway |
| The owner runs the parts again on its copy, and compares the rows | A value may change and change back between two versions, while a joint snapshot falls between |
| **The client's node runs the parts on its copy. The rest names that version, and its owner checks only that** | The split, the rights and the replay are those of a join. The check is one comparison, and the same for a read, a write, a step and a payment |

The design had the first. Three things follow from the last.

**The check comes after the run,** just before the append or the answer. So a recall waits only for the bucket, and no merchant's long statement or upload can hold up every reader. A statement that would wait for an upload is refused the copy.

**An open transaction needs no pin of a copy.** If its node had a version before the transaction began, and an owner still has it now, then it was the present one at each snapshot in between. A newer copy is simply not used.

**There is one way out.** When the copy has been recalled, or the transaction writes that database, what it read becomes ordinary steps there, with the digests that they had. So it conflicts only if those rows have changed.
A whole transaction runs again on the new copy, and after three tries does without.

An ORM looks a rate up in a query of its own, which has no rest. If the search path has found its table, the look-up in the merchant's database is pending anyway, and names the version in the rest's place.

## What we nearly got wrong

- A transaction that reads a copy and then writes the database would wait for its own recall.
- A holder whose log is sealed stops waiting for its writes, so it must not answer a recall then.
- A new owner may give the same content a later stamp, since an empty prepare needs no recall. No recall would ever end the older copies, so a refusal makes the client's node ask again.
- A recall that met a silent node would keep all readers waiting until that node is replaced. So the writer first hears from everyone, while the copies are still in use.
- The stand-in of a damaged database does not say whether it was shared. Its drop recalls too.
- The mark is in the file's header, since an owner must know it without a page. All the reserved bytes were taken, so it is SQLite's suggested size of the cache, set to about the default.

## Figures

`sim forecast --nodes 8 --rate 300 --seconds 120`, on the simulated clock with a bucket of 20 to 80 ms. One seed each, in ms at p50, p99 and p99.9.

| | Read | Write | Payment |
|---|---|---|---|
| Month-end | 72, 130, 144 | 80, 152, 195 | 164, 219, 236 |
| With `--shared-rates 60`: every write and both halves of each payment read a table that changes once a minute | 72, 130, 143 | 81, 158, 233 | 166, 223, 353 |

No try was refused, and the requests to the bucket were the same. Work takes no time in that simulation, which hid what follows.

**Real processes.** Eight nodes of a test build, a bucket of 20 to 80 ms, and `pgbench` with single updates of 2,000 merchants, drawn by Zipf. Other work kept the 32 cores at a load of 70 to 150, so each hop also waited for a processor.
Processor time is that of all nodes, and includes their idle work.

| Build | Run | p99 in ms: plain, and reading a rate | µs for each write |
|---|---|---|---|
| As first built | 1,000 a second through one node, and no change | 145 and 436; 142 and 536 | 530 and 1,540 |
| Parts are kept for the next statement, and quoting a name no longer reads all keywords | 2,000 a second through all, and a change in 30 s | 139 and 166; 140 and 220; 138 and 161 | 500 and 980 |
| A whole transaction also guesses its home's tables | The same, and a change in 20 s | 145 and 235; 142 and 254; 145 and 277 | 510 and 830 |
| The same | 1,000 a second, and a change in 60 s | **144 and 154; 144 and 153; 146 and 160** | 580 and 970 |

Each split had parsed the statement twice. We infer that a change holds readers up for about 0.3 s, which is 1% of the time if it comes twice a minute. The p99 is then that wait.

The guess is by role and by names, and is made only after eight look-ups have agreed. It is made only where the transaction can run again, so the 40001 that [ruled out a cache](statements-over-several-databases.md#look-ups) does not arise.

## How it meets the rest

| Feature | |
|---|---|
| Rights, row security | A part runs on the copy as it would at the owner, with that database's own grants and policies. Changing those is a write. Any error on a copy is asked of the owner again, since nothing would vouch for it |
| Savepoints, cursors | The rest is a step like any other. What was rolled back is still compared |
| Locks | A part that would lock a row goes to the owner. So does one that reads a sequence, notifies or raises a notice |
| Stored code | The shared database's views and policies run on the copy. Another database's code cannot read it |
| Partitions | As in any query |
| The past | It is read at the owner. A change is stamped above all that went by the last version |
| Expiry, erasure | A copy is whole and in memory, so it needs no object. A delete or a drop recalls it |
| Copies, backups, standbys | `TEMPLATE` clears the mark. A backup keeps it. A standby's nodes take no copies before its promotion |
| The feed | A change is an ordinary commit |
| Memory | 8 MiB for a database and 32 MiB for a node, which its cache gives up |
| Failover | `storm_of_shared_reads` puts copies under the checker of histories, and `storm_of_rates` changes them seldom enough to be used |
| A rolling upgrade | 0A000 until format 14 is active |

Four rules have their mistakes only in the model: the listing after giving has stopped, the confirmation of a copy apart from its settling, the silence of a sealed holder, and the clocks, which every message carries anyway.

## What is left

- A write that reads a copy takes about 0.35 ms more of processor time, in a test build. It is scanned again at every run, and does not take the express path. An open transaction still asks its home for its tables.
- `scale across --measure shared-reads` at 1,000 tx/s took 650 µs for each transaction, where plain month-end took 410, in a test build. Its profile is flat: scanning is 2%, and copying and allocating 17%. Nothing short of the express path would gain much.
- A change sends the whole database again. Sending its pages that differ would allow a larger one.
- A statement that reads only the shared database, and names it, goes to its owner, and makes a writing transaction a payment.
- Functions and views that refer to a shared table are refused. [Foreign keys](foreign-keys-to-other-databases.md) use no copy.
