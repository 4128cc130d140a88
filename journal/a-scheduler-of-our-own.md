# A node schedules its own tasks, and each database's writes have one lane

Kind: decision. Area: speed. Status: current.

## The problem

The same code cost 201 µs a transaction at 60,000 tx/s and 139 at saturation, so a third of it was not work. One database stopped at 24,800 tx/s with
half of its node's threads idle. The profile is flat, so only a change that touches all of it can gain much.

**The goals of 75 µs, 240,000 tx/s and 50,000 tx/s for one database are all still missed.** This gains nothing at saturation.

## Options

On a quiet 32-core EPYC, each build ran alternately with its parent, three times: `bench --nodes 8 --rate 60000,120000,150000 --duration 10s`, and `--merchants 1 --connections 5000`.
They are `--profile quick` builds, which cost about a quarter more than release builds. The times are the nodes' µs for a transaction.

| | 60,000 | 120,000 | 150,000 | One database: tx/s | Its µs |
|---|---|---|---|---|---|
| Before A. The host was contended in the first two pairs | 247, 251, 258 | 192, 196, 187 | 192, 187, 168 | 18,900, 18,300, 23,600 | 174, 177, 138 |
| A. Lanes by database, and queues by kind that tokio's tasks serve | 256, 253, 271 | 204, 193, 196 | 189, 190, 181 | 20,100, 25,600, 26,400 | 152, 122, 120 |
| Before B | 272, 265, 267 | 194, 194, 198 | 180, 177, 172 | 21,400, 23,300, 22,700 | 156, 143, 147 |
| **B. The same on threads of our own** | 219, 225, 230 | 197, 200, 199 | 179, 185, 174 | 25,900, 28,200, 27,800 | 120, 110, 111 |

B saves 16% at 60,000 and costs 2% more at the higher rates. It held 120,000 with each p99 under 250 ms twice, and its parent once.
A shows what lanes by database gain by themselves, since its scheduler gained nothing: 12% more for one database, in the quiet pair.

A failed because tokio still woke its other threads. A node of four made 2,886 futex calls in 3 s, against 4,418 before and 16 with `--threads 1`. Its sessions also had no queue of their own.
B is the commit "Schedule a node's tasks by kind, and give each database's writes a lane". It grew out of A, which was not kept.

**C kept tokio,** and gave a lane only to a database with over 4,000 writes a second ("Take the scheduler out, and keep a lane only for a busy database's writes", undone by the next commit).
Beside the older build on six busy cores, one database took 17,800, 12,600 and 15,500 tx/s against 12,100, 10,900 and 8,600. It leaves a half-loaded node as dear as it was.

B has one more cost, which we did not measure. The S3 client's connections are tokio's tasks, so they now run on one thread at a time.

## Wrong guesses

- **Running one kind of work in a row would keep its code warm, and so help at saturation.** With one thread a node, 174 µs became 170, which is noise. With four it seems to cost as much as it saves,
  probably because the queues' lock and each request now move between cores. Queues for each thread are the next thing to try.
- **Prefetching each page that SQLite asks for:** 190 µs with it, and 186 without. Not kept.
- **Fewer writes to peers.** They and their reads are 4% of the profile, so we did not build it.

## What is left

Shares of a saturated node's time, by call graph. The machine has no hardware counters and callgrind crashed on the node, so we have no counts of instructions.

| | Share |
|---|---:|
| The engine. Copying, journalling, comparing and freeing pages are about 9% of the whole | 35% |
| Sessions, without the kernel | 17% |
| The kernel, for clients' sockets | 12% |
| Log, segments and S3 client | 10% |
| Payments' protocol | 7% |
| Peers' sockets | 4% |
| Encoding and decoding statements, and finding their plans by text | 4% |

So plans named by number could gain 2 or 3%, and a mutable tip under 9%. Neither was built. Comparing pages without calling `memcmp` removed a function that had 0.4%, which is too little to time.
Side by side at 5,000 tx/s, text cost 240 µs, pipelines 240 and prepared statements 248.

## Release builds, against 83518944

Three alternate runs on a quiet machine. cfd180f3 had a freshly recorded profile and many other changes, so this is not the scheduler's gain alone.

| | 83518944 | cfd180f3 |
|---|---|---|
| Node time at 60,000 tx/s, in µs | 259, 253, 260 | 166, 168, 177 |
| At 120,000 | 188, 184, 187 | 170, 170, 173 |
| At 160,000, which neither held | 182, 176, 178 | 150, 152, 156 |
| Interactive, at 30,000 | 701, 709, 710 | 743, 748, 758 |
| PUTs for a thousand transactions, at 120,000 | 8.5 | 9.5 |

An earlier comparison gave 5f3cbdc8 158 µs at 120,000 and 139 at 160,000, which it held in two runs of three. 83518944 took 185 and 167 then. So near saturation we have probably lost 3 to 6% since.
The scheduler's 2% and the counting for `pg_stat_database` are the suspects, and the second has not been timed.
