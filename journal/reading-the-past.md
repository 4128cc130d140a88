# Reading the past: timestamps, retention, copies and backups

Kind: decision. Area: history. Status: current.

This was modelled first and then built. No figure here is measured unless it says so.

## The problem

A mistaken DELETE is as durable as a payment, and there is no backup. Restoring one database at a time would split payments. We want:

- `SET bucketbound.as_of` to read any moment within a retention. A moment holds whole transactions with all that they depended on, and reads the same for ever,
  from any node, whatever the clocks do.
- `CREATE DATABASE x TEMPLATE y` to share pages, an incremental backup, and one query over 40,000 databases at one moment in under a minute.
- All that for at most 3% of month-end's rate, and 10% more PUTs.

Before, nothing had a time, `now()` was one node's wall clock, the compactor dropped entries that a snapshot covered, and each snapshot deleted the last.

## The design in three rules

1. **Whatever a node sends or stores carries its clock, and whoever reads it moves their own up to that.**
2. **Each manifest names the one before it, and ends with the entries between the two.**
3. **Nothing is deleted until a horizon in the bucket has passed it, and no pin keeps it.**

They add one timer, and no request to a commit, a snapshot or a takeover's usual path.

## Timestamps

A node has one hybrid clock, in microseconds. It travels in peer frames, batches, truncation points and leases. A write is stamped above it. A coordinator stamps once,
while it holds every lock, so all its prepares have the same stamp, and that is above all that they ran on. The decision log does not change.

A slow node could still commit below a moment that has been read. So the reader must *fix* that moment. The options, of which only the last was modelled:

| Option | Cost | Why not |
|---|---|---|
| A moment is a position in the decision log | Every local write would need the sequencer | Four writes in five never go there, several terms can be open, and positions are trimmed in a second |
| The bucket's time on each log object | Nothing | It counts whole seconds, and a payment has three objects |
| A closed timestamp: the least clock in all heartbeats | A GET of every heartbeat, since a listing shows only sizes. The last 4 to 6 s cannot be read | Safety would rest on membership, and one silent node holds up every database for 15 s |
| The same on demand: record the moment, then ask or seal every node | Two PUTs, a LIST and a call to each node, for each new moment | The same two faults. It changes the fewest formats, and was the runner-up |
| Each shard logs an empty entry above the moment | 40,000 entries, and then 40,000 snapshots, for one query | Reading would make idle databases dirty |
| **The owner's log carries its clock** | Eight bytes a batch | Chosen |

To read a shard as of T, its owner moves its clock up to T. It waits for a lock that a coordinator took before that, and for the entries up to T to settle. It answers once a
stored batch has a clock of T or more. That batch is the confirmation that any read waits for, and it serves all the node's shards. For an older moment it is stored already,
so the read does not wait at all. A successor starts above the previous lease and the sealed log, both of which it reads today. An idle shard is claimed, as for any read.
A database that was dropped or created again needs nothing more, because it is the same shard.

That takes one bucket round trip for the first read of the very latest moment, and none afterwards. A node also rereads the *retention record* (below) when its copy is a second old, to check the range.
`cargo run -p sim -- --story the_past_waits_as_seldom_as_it_can --seeds 0..100` counts them.

**A name with no lease has no owner to ask.** Without a further rule, a slow node creates it below T, a payment goes to it, and a sum over the fleet lacks half of that payment.
So before a reader lists the names, or says that one did not exist, it raises `fixed` in that record to T. Whoever opens a shard with no history reads that record
after its claim. That is one more GET for CREATE DATABASE.

**`now()`** is the node's clock. As of an earlier `now()`, a client sees all that was acknowledged through that node before it, and nothing begun there after it. A pool may use another
node for each statement, so a `SELECT now()` that touches no database also asks all peers for their clocks, and tells them the result. That is two waves of calls, which concurrent askers share.
It leaves out a silent peer, and the moment is then as good as that peer's clock. After a BEGIN, the transaction's time moves only if a peer turns out to be ahead and no statement has seen it yet.

**A moment above our clock is refused,** so no client can push a clock ahead. The design refused it after asking the peers. But a moment that has been read would then turn into the future when the node with the
fastest clock died. So for one that is up to 15 s ahead we also recover the dead nodes' logs, and give 40001 while a peer is silent.

**One fast clock would drag all the others along,** and commits would bear next year's date until next year. They would be consistent and useless. So a node holds its wall clock between the bucket's
time and 7 s after it. The bucket's time is the newest `LastModified` in the listing of heartbeats, which it makes every 1.4 s anyway. No answer's consistency rests on this, and it is not modelled.

We first let that estimate run on by the machine's uptime, so that `now()` would keep going while the bucket is out. The simulator agreed, because its uptime never leaps. In `chaos` it does, and one leap put
a whole cluster 107 s ahead (measured), where 145 reads of recent moments were refused as too old. The estimate now runs on for at most 5 s. So no clock is more than 12 s ahead of the bucket's, and the price is that
`now()` stands still once no heartbeat has been stored for that long.

**In a session, each statement has its own moment.** An answer about the past is true for ever, so it needs no pin and no comparison at COMMIT, and it stays out of the transaction altogether.

| Option | Why not |
|---|---|
| Fix the moment at a transaction's first statement, as its read mode is | A new error, and one query string could not read the past and then the present |
| Pin a past image as an interactive transaction's snapshot | A pin is lost with its owner, so a read that can never conflict would get 40001 |
| **Send each statement by itself, and keep a rebuilt image for 2 s** | Chosen. A transaction that mixes past and present runs a step at a time, so it can conflict even if it arrived whole |

The range is checked at SET and again at each read. Types that come from a past schema are only a guess, which later runs check. A rebuilt image is charged to the reader's share of memory, so a moment
between a bulk load and the next snapshot can be refused to a tenant with 53200.

**A side effect.** A claim's clock makes its bytes differ from any earlier claim's, so a node can no longer take its own old lease for a new one. That was how the simulator caught `trust-the-index`, and the mistake
went unnoticed. The listing is still needed for a snapshot that has expired, and a new story shows that.

## Where history is kept

| Option | PUTs | Why not |
|---|---|---|
| Keep the segments | No more | A second index, from shard and time to some 3,600 segments a node a day. Truncation, recovery and collection all change, and a merchant's rows stay in objects that all share |
| One more object for each snapshot, with its entries | 27% more | Over the limit |
| Keep only snapshots | No more | Each database has its own, so no two make a moment |
| **The entries ride at the end of the next manifest** | No more | Chosen |

The owner keeps its settled entries since the last snapshot in memory, packed end to end, and they count as dirty bytes. Logs and segments are deleted exactly as before, and a shard's history is all its own.

A moment is read from the last manifest at or before it, plus the entries up to it. If the shard has not changed since, it is simply the settled version. The reader finds that manifest
by following the chain, never from a listing, which also shows deposed owners' manifests. Each manifest names up to 16 ancestors at each of the strides 1, 16, 256 and so on, with their stamps
and nonces. In a day of 576 snapshots, any moment takes at most four round trips and five GETs (counted in `pages/tests/history.rs`). A reader that misses an object starts again. It gets
"too old" if the horizon has passed its moment, and otherwise reports damage.

Two things had to move.

- A takeover should not fetch the entries, so it reads only a manifest's *head*, whose length is in the dead node's index. After a listing it guesses 64 KB, and a larger head takes one more round trip.
  The design also put the length in a handover's lease. We left that out: it would save one round trip, in the handover of a very large database.
- A shard now has 576 to 21,568 manifests, which would swamp both a takeover's listing and `pg_database`. They have a folder of their own, newest first. A takeover that starts from a listing so makes
  two LISTs side by side. One that starts from an index still makes one, of the manifests alone, since a later lease means either that we are sealed or that we left a snapshot. `models/takeover.py` checks that,
  with a listing that passes one key at a time.

**We do not thin.** Pages are shared in objects that live for about three hours at month-end, so one snapshot an hour keeps nearly all of them:

| Kept, for 24 hours at 60,000 tx/s over 4 TB | History | A day of storage | The busiest database replays up to |
|---|---|---|---|
| **Every snapshot** | **54 TB**, of which 1.7 is entries | **$41** | 2 MB |
| One an hour | 46 TB | $35 | 1.9 GB |
| One a day | 8 TB | $6 | 45 GB |

That is thirteen times the data, and about 3% of that day's bill for requests. It rests on the [10 KB uploaded a transaction](runs-at-scale.md#4-tb-on-paper), and on exponential lives, which probably
understate what thinning saves. The way to shrink it is to upload less.

## Deleting

The **retention record** holds the retention, the horizon and `fixed`. Its versions are numbered, create-only and never deleted, so a node that knows number n finds out with one GET whether that is the newest.
Any node may publish a later horizon, up to the bucket's time less the retention, or its own time if that is earlier. ALTER SYSTEM competes for the same next number, so once it is acknowledged
nobody goes by the old retention. A moment is refused if it is below the horizon, or older than the retention.

An owner that has published a snapshot of its own **expires** a shard's history. It takes the manifest that the horizon is read from as its *base*, works out the garbage, confirms, and deletes.

| How to find the garbage | For each expiry | Why not |
|---|---|---|
| Remember what each snapshot retired, as before | Nothing | A day of keys in memory, which a takeover loses |
| Read each expired manifest for what it owns. This was the design | A GET for each, 305 a second, and two LISTs | Orphans need a second rule. So does a crash between deleting a manifest and its pages |
| **Number every upload in its key, and give each manifest a *floor*** | Three LISTs, or ten for a large database | Chosen |

The floor is the number of the first upload that a manifest is not past. Garbage is every older manifest, and every upload below the base's floor that is not needed by the base, by a pinned manifest or by a live image.
That one rule replaced the list of retired objects, the list of abandoned uploads, and the sweep for orphans. It keeps no state, so it is as true after a handover as before.

A node goes round its open shards 24 times in a retention, but at most every 10 s and at least hourly. It moves the horizon only if that frees something. With a retention of zero, which
most storms use, the horizon follows the node's own clock, and a snapshot's predecessor goes within a fraction of a second.

After a change of membership, each node also walks through the names, and opens those of its own that have a second manifest and no owner. That takes a quarter of the retention, between 30 s and six hours.
[The guide](../docs/history.md#erase-a-merchant-for-good) says how to erase a merchant.

What we got wrong:

- **The newest manifest never expires, and it ends with the last changes.** So a dropped database would have kept its last rows for ever. It now gets a second, empty manifest at once.
  An idle database that still exists does keep its last changes, until it is next written to and that expires.
- **Polling the record every 10 s, and a walk of an hour,** would have taken an idle node from 0.94 requests a second to about 1.2, against a bar of 1. ALTER SYSTEM now tells the peers.
- **With one key listed, a stray object hides a database.** A folder marker sorts before every manifest. The listing now goes on until it finds a name of ours.
- **The old story for `inherited-snapshot` caught nothing under the new rule,** since a deposed owner's uploads are above the floor. It takes two deposed owners, and a read of the past.

Records are never deleted. There are a few an hour by default, but one every 10 s from each busy node if the retention is under four minutes.

## Copies, backups and the fleet

[Copies and backups](copies-and-backups.md) have an entry of their own. `query` fixes the names, lists them, and reads each as of one moment.

## Costs

`python3 models/history_cost.py` gives these and the storage above. Its 305 snapshots a second agree with [the earlier estimate](restarting-over-real-data.md), whose 4 s we used to fit an entry's size.

| At month-end, on 8 nodes | Modelled | Limit |
|---|---|---|
| PUTs and LISTs | 41 a second more than 1,145, once history is expiring: **3.6%** | 10% |
| GETs | Up to five for each expiry, 55 a second | |
| Uploads | 19 MB/s more, before compression | |
| Memory | 830 MB of entries in all, and a replay of no more than that for a query of the whole fleet | |
| Processor | **About 1%.** A guess: encoding and compressing the log was 2% of a profile, and this does it once more | 3% |
| Reading 40,000 databases, 1,024 at once | **12 s** at six round trips each, or 23 s if none has an owner. The statement's own work is extra | 60 s |

We measured `0f62c2a`, which keeps no history, against `b8d9597`, alternately on one 32-core machine. Nothing had expired yet, and a mass restart has not been measured since.

```sh
bucketbound bench --nodes 8 --rate 120000 --duration 60s --warm-up 3s --patience 2s
```

| Three runs each | Before | With history |
|---|---|---|
| Committed tx/s | 119,835, 119,961, 119,935 | 119,941, 119,893, 119,887 |
| Nodes' processor time a transaction (µs) | 158, 159, 161 | 167, 163, 166 |
| PUTs for a thousand transactions | 8.3, 8.5, 8.4 | 8.5, 8.3, 8.5 |
| Slowest kind's p99 (ms) | **333**, 191, **253** | 224, **319**, 215 |
| Core-seconds taken by the machine's host | 324, 217, 219 | 207, 305, 200 |

Every answer was right. **Processor time rose by 4%, where we had guessed 1%.** It is what limits the rate, so the limit of 3% is probably missed, though we did not search for either build's ceiling.
The other fixes between the two builds are in that figure too. The host was busy throughout, and each build's worst p99 came in the run where it took most.

## The models

| | Cases | States | Mistakes caught |
|---|---|---|---|
| `models/timestamps.py` | 9 | 75,000 | 16 |
| `models/now.py` | 2 | 3,000 | 5 |
| `models/retention.py` | 14 | 73,000 | 21 |

Each of these looked right at first. We found them on paper, and the models confirm them: `python3 models/retention.py no-second-look` prints one.

| Mistake | What happens |
|---|---|
| `ignore-lock` | Reads take no lock. But a coordinator has chosen a stamp below T, and its prepare arrives after the answer |
| `newest-durable` | A read of the present may skip entries in flight. A read of the past that does so changes later |
| `claim-without-clock` | A successor learns T and dies having stored nothing. The next reads only that one's log |
| `absent-is-fixed`, `only-creator-reads` | A database is created in a past that has been read, by a slow node or by its successor |
| `sweep-as-today` | A successor used to delete the staged objects that it had replayed. History still needs them |
| `base-from-listing` | A deposed owner's manifest is taken for the base, and what the true chain needs is deleted |
| `no-nonce` | An abandoned manifest lands in a key that expiry has freed. A reader follows the chain into it, and gets **wrong rows** |
| `no-second-look`, `pins-before-base` | We first had a copy check only the horizon. But a new snapshot can replace its manifest while its moment stays in range |
| `pins-skip-entries` | The source is itself a copy, and so far only an entry says so. The first model missed this, because it let a copy take every entry's pages as its own |

They do not cover the three together, the limit on fast clocks, the strides, the backup's target, or a copy of the present as a transaction. The retention record's create is one step in them, and so is a listing.

Sixteen mistakes in `crates/sim/mistakes/moments.toml` drop the rules of timestamps from the real nodes. Two rules have none, and rest on the model or on argument: the clock in a takeover's own lease, and
the clock that a collected log keeps. A successor nearly always hears the same time in some other way.
Those of history and expiry are in `history.toml` and `ownership.toml`. The nonce in a link has none, but a test in `pages/tests/history.rs`.
