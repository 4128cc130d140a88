# Copies that share pages, and backups of one moment

Kind: decision. Area: history. Status: current.

Both build on [reading the past](reading-the-past.md). A database at a moment is a snapshot and the changes since. We call that pair a *fork*, and its owner can hand one out without a lock.
A copy logs the fork as its first entry, and a backup writes it to another bucket.

## Copies

`CREATE DATABASE x TEMPLATE y` must take under a second whatever the size, and dropping either side must never harm the other.

### Who keeps the shared pages

| Option | Why not |
|---|---|
| Copy the objects | Seconds for each gigabyte, and 40,000 merchants would each store the template |
| Count references in the template's rows | A dropped template has no rows, and a restore needs just that template |
| A cluster-wide mark and sweep | It reads every manifest, and races with every owner |
| Pins in one folder, sorted by copy | This was the plan. With 40,000 copies, each of the 11 expiries a second would list 40 pages: 38% more PUTs and LISTs (arithmetic) |
| **A pin under the template, and its receipt among the copy's own objects** | Chosen. One more round trip for a copy, and one short listing for an expiry |

The receipt is numbered like any upload, so the ordinary rule of expiry deletes it, and the pin just before it. Copies of copies, and a restore of `y` from its own past, need no rule of their own.
A template that lies wholly in its manifest is copied by value, and needs no pin.

The template's expiry chooses its base and *then* lists the pins. The copy pins and *then* has the confirmed owner check that the snapshot is still needed. `models/pins.py` checks that in
680,000 states, and catches five mistakes. The plan also refused a copy whose moment the horizon had passed meanwhile. With a short retention that would be most copies of the present, so we ask
only whether the horizon is read from the same snapshot.

The index names objects by number, so a copy keeps its template's numbers and counts on from there. A manifest then needs only a short list of bounds to say whose each object is, and no object's entry grows.
The price is that a number can mean two things in the history of one name, so each fork has its own part of the cache.

### When a copy of the present takes effect

| Option | Why not |
|---|---|
| Read `y` at one moment, and create `x` at a later one | Not serializable: someone writes `y` in between and then finds no `x`, which yet lacks that write |
| A transaction across both databases | This was the plan. One part's answer would be another's input, which nothing else needs, and `y` would be locked while its changes were sent |
| Check at commit that `y` has not changed | A busy template could never be copied |
| **Give `x`'s entry the stamp at which `y` was read, and let `x` answer nobody meanwhile** | Chosen. No writer waits, and only those who ask for a database that does not exist yet |

So a copy cannot share a transaction. PostgreSQL says the same of every CREATE DATABASE.

### Measured

Three nodes of `bucketbound dev` at 20-80 ms, a development build on a busy machine, ten statements each, timed by `psql`'s `\timing`. Each template had just been loaded. The restores were of a moment before a DELETE.

| Template | Copy, median (range) | Restore |
|---|---|---|
| None: a plain CREATE DATABASE | 205 ms (166-288) | |
| 57 KB, by value | 271 ms (239-352) | 207 ms (176-355) |
| 12 MB | 435 ms (408-530) | 432 ms (346-506) |
| 587 MB | 449 ms (360-539) | 386 ms (347-528) |

A template with over 1 MB of changes first publishes a snapshot, which has only to name what a load has uploaded. A restore cannot do that, so its time grows with the changes since the snapshot before its moment. We have not measured the worst case.

## Backups

The target must hold one whole moment wherever a run is killed, and each run should copy only what is new. But a node takes the newest manifest that it lists, and 40,000 manifests cannot be written at once.

| Option | Why not |
|---|---|
| Copy the bucket's objects | Logs, decisions and manifests of a running cluster are never of one moment |
| A whole new prefix for each run | Not incremental |
| The backup is an incarnation, with one entry for each database in a segment, and commits by its log's final truncation point | This was the plan, and needs no change to a node. But no database ever gets a snapshot, so a takeover would read a lease and a log for every earlier run, and nothing could be deleted |
| **Stage the manifests, commit one record that names them, then install them** | Chosen. A node that finds a record finishes installing it first, which costs every start one listing |

Each database in the target is then an ordinary shard with one snapshot. `models/backup.py` checks overlapping and killed runs against a starting node in 69,000 states, and catches seven mistakes.
It showed that a run may count only on objects that the last manifest needs, and not on whatever it lists: a slow rival may be about to delete the rest.

On the same cluster, with 2,013 databases and 60 dropped names, by `bucketbound backup`:

| Run | Changed | Uploaded | Took |
|---|---|---|---|
| The first | 2,073 | 721 MB | 10.1 s |
| Nothing has changed | 0 | 0 | 1.1 s |
| One row in each of 21 databases, the 587 MB one among them | 21 | 1.2 MB | 1.8 s, in 72 MB of memory |

We have not measured 40,000 databases, or what a backup costs month-end.

## What went wrong

- **Every restore got 25006.** The session asked the query's literals for its template after they had been moved into the statement. The check of rights asked in the same way. The name now has a field of its own.
- **A run that a rival had overtaken reported a damaged bucket,** because the rival had deleted the manifest that it was building on. One seed in 1,300 of `backups_are_killed_and_the_last_is_served` showed it. A run that fails now looks for a later record first.
- **A pin could stay for ever,** and with it an erased merchant's pages, in two ways that we found by reading. An owner that died just after pinning left a name that nobody would open again, so it now logs an empty entry first.
  And a dropped copy that kept its pin for another's sake had one manifest left, which the walk over unowned shards takes to mean that nothing can expire. It now keeps two.
- **A story could not fail.** `a_write_overtakes_a_copy` waited for 3D000, and a missing database gives 42P01 where it looks like a schema. Its two deliberate mistakes went unnoticed, which is how we knew.

One way for a pin to stay is left: a PUT that lands after its receipt has been deleted is never found. It takes a request that is held up for longer than the copy that gave it up. Its key names both databases.
