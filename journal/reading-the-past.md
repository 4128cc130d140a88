# Reading the past: timestamps, retention, copies and backups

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

The owner keeps its entries since the last snapshot in memory, as a successor has them after its replay. Logs and segments are deleted exactly as today, and a shard's history is all its own.

A moment is read from the last manifest at or before it, plus the entries up to it. If the shard has not changed since, it is simply the settled version. The reader finds that manifest
by following the chain, never from a listing, which also shows deposed owners' manifests. Each manifest names up to 31 ancestors at each of the strides 1, 32, 1,024 and so on, with their stamps
and nonces, so three GETs find any moment of a day. A reader that misses an object starts again. It gets "too old" if the horizon has passed its moment, and otherwise reports damage.

Two things must move. A takeover should not fetch the entries, so it reads only a manifest's head, whose length is in its `Holding` or its handover's lease. Without either it guesses 32 KB, and a large
database then takes one more round trip. And a shard now has 576 to 21,568 manifests, which would swamp both a takeover's listing and `pg_database`. They go to a folder of their own, newest first.

**We do not thin.** Pages are shared in objects that live for about three hours at month-end, so one snapshot an hour keeps nearly all of them:

| Kept, for 24 hours at 60,000 tx/s over 4 TB | History | A day of storage | The busiest database replays up to |
|---|---|---|---|
| **Every snapshot** | **54 TB**, of which 1.7 is entries | **$41** | 2 MB |
| One an hour | 46 TB | $35 | 1.9 GB |
| One a day | 8 TB | $6 | 45 GB |

That is thirteen times the data, and about 3% of that day's bill for requests. It rests on the [10 KB uploaded a transaction](../docs/scale.md#4-tb-on-paper), and on exponential lives, which probably
understate what thinning saves. The way to shrink it is to upload less.

## Deleting

The **retention record** holds the retention, the horizon and `fixed`. Its versions are numbered, create-only and never deleted, so a node that knows number n finds out with one GET whether that is the newest.
Any node may publish a later horizon, up to the bucket's time less the retention, or its own time if that is earlier. ALTER SYSTEM competes for the same next number, so once it is acknowledged
nobody goes by the old retention. A moment is refused if it is below the horizon, or older than the retention.

An owner **expires** a shard's history in these steps. As today, it must have published a snapshot of its own.

1. It takes the manifest that the horizon is read from as its *base*.
2. It lists the pins.
3. Garbage is every older manifest, what those own, and whatever was uploaded before the base's epoch. It spares what the base, the pinned manifests and its live images own.
4. It confirms, and deletes.

All of that is worked out from the bucket, so it replaces the archive's list of retired objects. The new timer is a paced round of the shards whose home is this node, 24 times in a retention, but at most
every 10 s and at least hourly. The round opens an unowned shard only if it has a second manifest or a pin, and moves the horizon only if that frees something.

**To erase a merchant,** drop its database and every copy of it, wait for the retention and a round for each link in the chain of copies, and delete the backups.

## Copies, backups and the fleet

[Copies and backups](copies-and-backups.md) have an entry of their own. `query` fixes the names, lists them, and reads each as of one moment.

## Costs

`python3 models/history_cost.py` gives these and the storage above. Its 305 snapshots a second agree with [the earlier estimate](restarting-over-real-data.md), whose 4 s we used to fit an entry's size.

| At month-end, on 8 nodes | Modelled | Limit |
|---|---|---|
| PUTs and LISTs | 11 a second more than 1,145, for expiry: **1%** | 10% |
| GETs | One for each manifest that expires, 305 a second | |
| Uploads | 19 MB/s more, before compression | |
| Memory | 830 MB of entries in all, and a replay of no more than that for a query of the whole fleet | |
| Processor | **About 1%.** A guess: encoding and compressing the log was 2% of a profile, and this does it once more | 3% |
| Reading 40,000 databases, 1,024 at once | **12 s** at six round trips each, or 23 s if none has an owner. The statement's own work is extra | 60 s |

The processor is the figure most likely to be wrong. If it is, the manifest can reuse the frames that the compactor has already compressed.

## The models

| | Cases | States | Mistakes caught |
|---|---|---|---|
| `models/timestamps.py` | 9 | 75,000 | 16 |
| `models/now.py` | 2 | 3,000 | 5 |
| `models/retention.py` | 13 | 74,000 | 20 |

Each of these looked right at first. We found them on paper, and the models confirm them: `python3 models/retention.py no-second-look` prints one.

| Mistake | What happens |
|---|---|
| `ignore-lock` | Reads take no lock. But a coordinator has chosen a stamp below T, and its prepare arrives after the answer |
| `newest-durable` | A read of the present may skip entries in flight. A read of the past that does so changes later |
| `claim-without-clock` | A successor learns T and dies having stored nothing. The next reads only that one's log |
| `absent-is-fixed`, `only-creator-reads` | A database is created in a past that has been read, by a slow node or by its successor |
| `sweep-as-today` | Today a successor deletes the staged objects that it has replayed. History still needs them |
| `base-from-listing` | A deposed owner's manifest is taken for the base, and what the true chain needs is deleted |
| `no-nonce` | An abandoned manifest lands in a key that expiry has freed. A reader follows the chain into it, and gets **wrong rows** |
| `no-second-look`, `pins-before-base` | We first had a copy check only the horizon. But a new snapshot can replace its manifest while its moment stays in range |
| `pins-skip-entries` | The source is itself a copy, and so far only an entry says so. The first model missed this, because it let a copy take every entry's pages as its own |

They do not cover the three together, the limit on fast clocks, the strides, the backup's target, or a copy of the present as a transaction. The retention record's create is one step in them, and so is a listing.
So the newest-first order of manifests rests on an argument: the listing that counts follows the seal, and after the seal the old owner can confirm no new deletion. Step B1 must check it.

Sixteen mistakes in `crates/sim/mistakes/moments.toml` drop the rules of timestamps from the real nodes. Two rules have none, and rest on the model or on argument: the clock in a takeover's own lease, and
the clock that a collected log keeps. A successor nearly always hears the same time in some other way.
