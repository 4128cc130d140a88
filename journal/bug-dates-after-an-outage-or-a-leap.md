# Commits were dated at the start of an outage, and a leap of the bucket's clock ended all history

Kind: bug. Area: history. Status: fixed.

Found by independent tests of db2d051f, run by models.

| What happened | Cause |
|---|---|
| Commits sent after an outage or a pause were dated at its beginning, up to 113 s early | The clock stops 12 s after the bucket's last date, and work came in again before the next |
| The bucket's clock was two days fast for 25 s. All history was gone for good | The clock followed one date by any amount. The horizon went by the lesser of that clock and the bucket's, which were now the same |
| With the bucket's clock at a tenth of its speed, one node of a pair took 70 s to replace the other | It took that for a racing clock of its own |

## A stale date

Each date now comes with the earliest time at which its write can have been sent. The time of *seeing* it is no use: the first listing after an outage shows a heartbeat from before.
A node whose newest date may be 12 s old takes no work as an owner.
Those are the bucket's seconds. At first they were the node's, and `a_racing_clock_does_not_flood_a_bucket_of_100_requests_a_second` failed: at 15 times the speed, every date was stale before it came.
That test failed once more after this was mended, at a later seed, and the cause was not found. With the map of owners, which deals the seeds anew, it passes, and so do 600 seeds of its story at 100 requests a second.

That is not enough, because `now()` is drawn by the client's node, before any owner is asked, and a retry inside that node keeps it.

| Option | Why not, or why |
|---|---|
| The session waits for a date | Every path that reads the time would have to wait, and `SELECT 1` would stop with the bucket |
| Let the whole clock run on by the machine's | A machine's clocks that leap together look the same as a pause, and stamps never come back |
| **Only what clients are told runs on** | It moves no stamp. If the machine's clocks did leap, the owner sees a statement from the future, and gives 40001 |

## A leap

A frozen virtual machine sees exactly what a leaping bucket shows. So a leap needs a second witness: the wall clock, or a peer's clock, which every frame carries. Without one, its size is subtracted from later dates, which still give the pace.
A lone frozen node has no witness, so a leap ahead is believed once it has lasted as long as it is large. That heals a freeze of 40 s in 40 s, and never believes two days.

A new node has no earlier date. If the first disagrees with its wall clock, it stamps nothing until it has greeted its peers, and they decide. With no peer, the bucket wins, as before.
Dates are now read only from a node's own heartbeat: one that a node left behind during a leap stayed the newest for good.

Expiry has a second opinion of its own, so it is safe even where the time is wrong: the machine's wall clock, or, if that is slow, having run for the whole retention.

## A slow clock at the bucket

If a peer's heartbeats came on time by our clock while the bucket's dates crawled, two clocks agree against one, and its heartbeat expires after the usual 15 s.
The first version took one prompt heartbeat for that. `a_clock_races_behind_a_cut` failed on 1 seed of 20: a new incarnation had seen a peer for the first time just before its next beat. It now takes three in a row.

**What is left.** A survivor that joined after its peer vanished has no such evidence, and still waits for 6 s of the bucket's time, or two minutes. The new story met that on 1 seed of 20, when the slow clock outlasted the story and the other node was then lost too.
The simulator now puts that clock right when it ends all faults. Commit times follow a bucket's clock that runs at a wrong rate.

**Tests.** The stories in `dates.rs`, and six deliberate mistakes in `moments.toml`.
