# `verify` and `export` write nothing to the bucket

Kind: decision. Area: operations. Status: current.

## The problem

Both need a database's current state, and only recovery knows it. But recovery writes: it seals a log, forces records and
publishes a floor. A check that changes its evidence is a poor one, and a seal on a live log fences a node.

## Options

1. A second, read-only recovery. It would be a copy of the subtlest code that we have, and would check that copy. Not built.
2. The real recovery, over a store that keeps its writes in memory (`bucket::Rehearsal`). Chosen.

## Recovery alone cannot see a loss

It takes a missing log position for the log's end, and a missing record for an abort, as it must. So `protocol::Audit`
holds the bucket to what its objects say of each other: an entry names its epoch's holder and a version that had settled,
and logs note verdicts. These were true when written, even beyond a seal. The audit reads verdicts from records and
summaries by its own short rule, which makes it a second opinion on the walk.

It stays blind to an object that no other mentions: a log's last few positions, and a small idle database's only snapshot.

## The integrity check runs on a file

On the VFS, each index lookup of a cold database would be a bucket round trip. `verify` streams the image to a scratch file
instead, which also exercises `export`. The price is scratch space, and reading the data twice.

## Export

On a running cluster the owner publishes a snapshot and we stream it. Starting again when it is collected might never end
on a large, busy database, so the visitor also holds a pin, as an idle interactive transaction would. That needed no new
message. The pin can land on a neighbouring snapshot, or be lost in a handover, so starting again remains as the fallback.

Indexes can name our collations and functions, and a table keyed by NUMERIC is ordered by one. The export drops those
indexes and copies those tables. Editing the schema's text would be quicker, and leave trees that SQLite takes for corrupt.

## Measured

Once each, at 20-80 ms with prefix limits on, on a machine that other work kept saturated.

| Command | On | Time | CPU | Peak memory |
|---|---|---|---|---|
| `verify --threads 8` | `bench --merchants 40000`, killed under load: 117,163 objects, 527 MB, 84,824 prepares | 41 s | 75 s | 681 MiB |
| `export --threads 4` | A 3.1 GB database (under 500 MB stored) being updated meanwhile | 6.7 s | 5.7 s | 534 MiB |

`verify` made 288,367 GETs and 41,300 LISTs, none throttled, and no PUT. Python and the `sqlite3` shell read the export.
Its memory is a 256 MiB cache and a fixed window of pages. We did not run 10 GB.
