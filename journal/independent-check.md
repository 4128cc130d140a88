# An independent check

Kind: check. Area: testing. Status: done.

The fault tests and the database came from one design, so they could share a blind spot. `audit/` was written from the
documents alone, without reading `lab`, `sim` or the protocol. The database's code was opened only to explain a finding.
At first it found four bugs, none of which lost or doubled a commit. [The edges](#the-edges) were added later. Every figure here is measured.

## The promises

| # | Promise | Check |
|---|---|---|
| 1 | An acknowledged commit is in the bucket, and fresh nodes see it after any crashes | `lost` |
| 2 | Committed transactions, across databases too, fit one order that agrees with real time | `order` |
| 3 | A read begun after an acknowledgment sees that write | `stale` |
| 4 | A node without a lease makes no write visible and answers no read, whatever its pauses | `lost`, `stale` |
| 5 | A node that comes back with an old, empty or damaged disk catches up before it answers | `stale`, `answer` |
| 6 | A kill, pause, cut or restart may cost time, but never a right answer | all |
| 7 | After 40001, any other error but 40003, or ROLLBACK, nothing commits, then or later | `resurrected` |
| 8 | After 40003 or a lost connection, a transaction is in all its databases or in none | `torn` |
| 9 | A block, a query string and a pipeline up to Sync are each atomic; ROLLBACK TO undoes just its part | `torn`, `resurrected` |
| 10 | Definitions are transactional, creating and dropping a database too | `torn`, `answer` |
| 11 | Nothing is applied twice, and an idempotency key is won once | `invented` |
| 12 | Rows, "0 rows" and constraint errors are true of one moment, even if the transaction fails | `answer`, `refusal`, `order` |
| 13 | RETURNING gives what is stored, and sequence values are unique | `answer`, `error` |
| 14 | A cancel request or `statement_timeout` never hides a commit; 57P01 comes between transactions | `resurrected` |
| 15 | Any other error is PostgreSQL's code for a real mistake | `error`, `refusal` |
| 16 | A transaction sent whole never conflicts | `conflict` |
| 17 | A database whose owner dies serves again within 30 s | `recovery` |
| 18 | No node panics or exits unasked, and `verify` accepts the bucket | `processes` |
| 19 | A merchant's role cannot read, write, lock, list or detect another database | `isolation.py` |
| 20 | A sequence value is never given out again, if it was drawn before COMMIT was sent or its transaction committed | `sequence` |
| 21 | Savepoints nest, and cause no conflict unless a statement under one fails or there is a ROLLBACK TO | `resurrected`, `conflict` |
| 22 | A transaction that writes before it reads sees its own writes, and COMMIT vouches for its early counts | `answer`, `order` |
| 23 | Two nodes that are cut only from each other both serve every database | `recovery` |
| 24 | Under overload the excess is refused promptly, and nothing refused commits | `overload`, `resurrected` |
| 25 | Restarting the nodes in turn loses nothing | `lost`, `recovery` |
| 26 | After 40003, the rest of a block and its COMMIT say 40003 again | `error` |
| 27 | Payments too resume within 30 s, after waves of aborts and while a coordinator is cut from the bucket | `recovery` |
| 28 | When many nodes die on a weak bucket with payments in doubt, all the above hold, and the 30 s run from its mending | all, with `--mass-death` |

Promised but not checked here: wrong clocks (promise 4), damaged objects in the bucket, speed and cost, the breadth of SQL,
`export`, TLS, limits, and a revoke's 4 s. The load is a few hundred transactions a second, not month-end's.

A second reading of the documents found more that the table leaves out, and the audit does not enforce:

- While a database has no owner, requests are *refused*. The audit forbids a stale answer, but lets a request wait.
- The tighter times in `docs/guarantees.md`: 5 s after a kill, 20 s otherwise, and no other database stalled for 2 s.
- Neither of two nodes that cannot reach each other is replaced, and no transaction stays in doubt.
- What no client can see: a lease is claimed with create-if-absent, one write of a record decides a payment, and a node probes
  create-if-absent when it starts.

## Method

84 clients use libpq against four nodes and 20 skewed databases: query strings, pipelines, prepared statements and interactive
blocks, with savepoints, payments over up to six databases, 200 KB rows, ALTER TABLE, databases dropped and made again, cancel
requests, timeouts, and clients that hang up. Every write appends its name to a trail, so the last read orders the writes, and a
length and digest place every earlier answer in that order. The checker looks for a cycle among those orders and real time.

Faults first come singly: a kill, a pause past the lease, a cut from the bucket, a cut from everything, and the death of every
process. A deposed owner is asked, on connections opened beforehand, about what its successors have written. Then for two minutes
faults overlap: kills, SIGTERM, pauses, one-way cuts, resets, a live node whose port refuses, writes that reach the bucket after
their sender's death, old, empty and corrupted caches, and a paused or killed bucket. Last, every node is killed under load and
wiped, and fresh ones read everything back.

`--doctor` forges a record in 24 ways, at least one for each check. A run takes about six minutes:
`audit/run.py --seed N`, and for an eager one, `-- --collect-eagerly`.

## Results

The machine had 32 cores and was shared, so the load average stands beside each time.

| Build | Seed | Sent | Committed | Slowest recovery | Load | Result |
|---|---|---|---|---|---|---|
| 2806054 | 1 | 93,225 | 30,525 | 17.3 s | 184 | Bug 1 |
| 2806054 | 2, eager | 82,289 | 33,226 | 17.2 s | 186 | Bugs 1 and 2 |
| c0243a7 and fix 1 | 1 | 102,041 | 30,075 | 17.5 s | 112 | Holds |
| c0243a7 and fix 1 | 2, eager | 83,043 | 34,332 | 17.2 s | 113 | Bug 2 |
| 6c0d414 and fixes 1, 2 | 2, eager | 77,439 | 32,589 | 16.9 s | 102 | Bug 3 |
| 6c0d414 and fixes 1, 2 | 3 | 87,909 | 28,764 | 17.8 s | 102 | Holds |
| 6c0d414 and fixes 1, 2 | 4, eager, `--memory 64MiB` | 74,435 | 35,746 | 17.5 s | 102 | Holds |
| b654b42 | 5 | 90,926 | 32,408 | 17.1 s | 113 | Holds |
| b654b42 | 6, eager | 85,548 | 33,249 | 15.2 s | 113 | Holds |
| b654b42 | 1, eager | 85,532 | 31,155 | 17.5 s | 113 | Holds |
| b76b2c3 and fix 3 | 2, eager | 76,949 | 34,654 | 17.1 s | 80 | Holds |
| b76b2c3 and fix 3 | 7 | 73,037 | 34,987 | 17.8 s | 80 | Holds |

Most of what did not commit was refused with 40001 during faults, to clients that do not back off. About 1,500 writing transactions a
run had an unknown outcome, and a little under half of those had committed. After a kill, every database took writes within 2 s.

1. A serial value was given out twice when its database was made again under an interactive transaction (fixed in 8323e3f).
2. A node that started during a 17 s pause of the bucket exited (2c30558).
3. A transaction that then failed heard of two different moments, the second as 3D000 (861bc57).

[bugs-found.md](bugs-found.md) has their causes. The two that need no fault were in sequences, where an interactive transaction
runs a second, hidden one. `crates/bucketbound/tests/transactions.rs` now makes both happen every time.

## Again, on 18b4383

Someone who wrote neither the database nor the audit ran it on 18b4383: three fresh seeds at the same time, once each.

| Seed | Sent | Committed | Slowest recovery | After a kill | Load | Result |
|---|---|---|---|---|---|---|
| 8101 | 83,718 | 24,700 | 19.1 s | 1.7 s | 71 | Holds |
| 8102, eager | 63,478 | 30,711 | 16.7 s | 1.4 s | 71 | Holds |
| 8103, eager | 61,839 | 29,151 | 17.5 s | 1.5 s | 71 | Holds |

In `audit/isolation.py`, none of the 115 routes told the two cases apart. `--doctor` was not repeated.

They also read each correction that an author had made to a test.

| Correction | As strict? |
|---|---|
| `busiest_owner` asks again for 2 s | Yes for every promise: faults, workload and checks are the same. Its set-up no longer demands an owner at one instant, which was never promised |
| The chores turn `statement_timeout` off | Yes. 57014 still fails them, so a stuck statement cannot hide behind it. No storm now tries a timeout, which the audit does |
| A story no longer drops a transaction in flight | Yes, judged by the present stories, which wait for theirs. The old form was never committed, so it could not be compared |
| `one-floor-first`, rewired | Yes. It reads the previous holder's floor, lists, and never checks again, as before. Its story is unchanged |
| The audit's `look` | Yes. It needs exactly the right rows, and gives up only an order that is not promised |
| The audit's `outcome` | Nearly. It also excuses an error before a ROLLBACK TO that was sent but skipped, in one string or pipeline, if the connection is then lost. The three records above have no such case |
| The fuzzers' set-up uses IF NOT EXISTS | Yes for panics and hangs, which they are for. It would now miss a CREATE that committed after 40001; accepting "already exists" only after an unknown outcome would not |
| The wiretap's reserved port | Yes. No assertion changed |

And three changes to the protocol, by reading alone. None was found unsafe.

- **Recovering while the claim is made.** The claim still follows the seal. A snapshot chosen before some floor was read is kept
  only if a listing begun after all the floors shows the same snapshots, so it is the one that the rule would have chosen.
- **Late heartbeats.** They decide only when to take over. The sizes wrap, so a heartbeat over 80 s late still counts as news, and a
  node that writes but cannot list for over five minutes could give up a living peer. Either costs only time.
- **Chains of payments.** A listing is announced only from the record that the bucket holds, and a commit is concluded only when all
  that it follows have committed. By induction the bucket implies each one. Losing a listing, or a circle, concludes nothing.

## Once more, on 591d9b6

Two fresh seeds on 591d9b6, at the same time, once each. `isolation.py` and `--doctor` were not repeated.

| Seed | Sent | Committed | Slowest recovery | After a kill | Load | Result |
|---|---|---|---|---|---|---|
| 73019 | 86,526 | 33,887 | 17.5 s | 1.4 s | 64 | Holds |
| 48527, eager | 77,352 | 29,385 | 17.5 s | 1.4 s | 64 | Holds |

The changes since 18b4383 were read, and none was found unsafe: smaller batches of deletes, a check that a node reaches the
bucket before it is handed a shard, and verdicts forced sooner, which create-if-absent still decides.

`outcome` now lets ROLLBACK TO take back an error only in the `synced` and `interactive` styles, which closes the gap above.
Both runs were recorded with the old rule. Applying the new one to every recorded transaction changed no outcome.

The rule was [tightened once more](testing-the-tests.md#two-corrected-tests-reviewed-again), and then ran live for the first time, on
64c12e3 with seed 70113 and ten cores: 86,203 transactions sent, 33,154 committed, the slowest recovery 15.5 s, and every check held.

## Six more promises, on a4399f5

Someone who wrote none of the database listed the promises afresh, and added 20 to 25. No earlier check was loosened.

- 42 more clients draw from sequences and think in between, nest savepoints, and insert a key before their first read. Before each
  single fault, 40 transactions draw values, wait 3 or 20 s, and draw again.
- After the storm, each node is restarted with SIGTERM. Then each is left one core while 600 more clients send costly writes
  for 10 s. Then two nodes are cut from each other for longer than a lease.
- The documents give no figure for "promptly". The limit is 5 s, chosen before the first run.

Two fresh seeds ran on a release build at the same time, once each, on eleven cores each of a shared machine.

```sh
audit/run.py --seed 36127
audit/run.py --seed 53196 -- --collect-eagerly
audit/isolation.py
```

| Seed | Sent | Committed | Slowest recovery | After a kill | Cut pair | Slowest refusal | Load | Result |
|---|---|---|---|---|---|---|---|---|
| 36127 | 151,984 | 57,538 | 17.3 s | 1.0 s | 3.9 s | 3.7 s | 18 | Holds |
| 53196, eager | 149,512 | 53,566 | 16.6 s | 1.1 s | 3.2 s | 3.6 s | 18 | Holds |

Each run showed over 200,000 sequence values to transactions that did not commit, and none came again. None of the 115 routes in
`isolation.py` told the two cases apart. `--doctor` forged the first record in 22 ways, and all were caught.

**Refusals under this overload are bounded, not quick.** The flood's median was 2.0 s, and every one was for a lock that was not to be had.
So the run does not reach the queue at a node's door, which takes many cheap transactions and is left to `bench`. Only the flood's
refusals are timed: among the other clients, the slowest 40001 took 5.2 s, a conflict in a transaction that rolled back under a savepoint.

Two earlier runs, seeds 901 (with no storm to speak of) and 902 (eager), tried the new checks on a build from just before. The second
held. The first failed twice, once through the database and once through the audit:

- `conflict` objected to two query strings that released a savepoint, ended in ROLLBACK, and got 40001. **That was the database's
  fourth bug:** it ran them a step at a time. It was first taken for the documented exception, and the check was wrongly narrowed to
  excuse them, so the two runs above could not have seen it. A second reader caught the narrowing, and 564378d fixed the database.
  The check also came to forbid a whole transaction's conflict during faults, where it used to look only before them. That stays.
- The forgery of half a payment was missed, because it picked one of the new transactions with a single write, and so removed all of
  it. It now picks a payment.

## With the narrowing taken out, on 564378d

Someone who wrote neither the database nor that narrowing took it out: of query strings, `conflict` now excuses only those with a
ROLLBACK TO. On the old record of seed 901 it fails 11 times, the first two among them, so it does see the bug.

Then the seed that had failed, now with the whole storm, and two fresh ones ran on a release build of 564378d. They ran at the same
time, once each, on ten or eleven cores each of a machine that was also running `./test`.

```sh
audit/run.py --seed 901
audit/run.py --seed 40880
audit/run.py --seed 68564 -- --collect-eagerly
audit/isolation.py
```

| Seed | Sent | Committed | Slowest recovery | After a kill | Cut pair | Slowest refusal | Load | Result |
|---|---|---|---|---|---|---|---|---|
| 901 | 157,675 | 52,337 | 16.7 s | 0.9 s | 5.5 s | 3.3 s | 17 | Holds |
| 40880 | 132,336 | 57,560 | 16.5 s | 0.9 s | 2.7 s | 3.5 s | 17 | Holds |
| 68564, eager | 134,766 | 53,154 | 16.9 s | 1.0 s | 5.3 s | 3.5 s | 17 | Holds |

They sent 135 query strings with a savepoint, a ROLLBACK and no ROLLBACK TO. None conflicted; 64 were refused with 40001 for a fault.
None of the 115 routes in `isolation.py` told the two cases apart. `--doctor` was not repeated.

The table of promises still agrees with the README, `docs/guarantees.md` and `docs/clients.md`. Besides the gaps listed under it:

- Four nodes do not reach the [jam on 200](separate-machines.md#the-busiest-databases-jam), which misses promise 17 and is not fixed.
- Promise 16 is checked only for query strings. The documents make it for pipelines too, but a client cannot know that one arrived whole.
  During faults, a conflict is told from other refusals only by its message.
- Not checked: 57P03 at login, that the rest of a block repeats 40003, which statement reports an error, round trips per
  transaction, COPY, settings, and drivers other than libpq.

## After the last fix, on ce5be55

Since 564378d, a part runs again if it is rewound under its lock, payments are planned again, locks queue differently, and a verdict
that its coordinator has in hand is not forced. Someone who wrote none of that listed the promises again. Rows 1 to 25 still agree
with the documents. 26 and 27 are new, and no earlier check was loosened.

For 27, a run now ends with 120 more clients paying among six databases. Each node in turn loses its requests to the bucket, then the
replies, then is paused, for 0.6 to 2 s each. Then one is cut from the bucket until every database has taken a payment without it.

Every seed was drawn at random and ran once, on a release build, at most two at a time on 16 cores of a shared machine.

```sh
audit/run.py --seed 66222                         # These two were recorded before 27 was added,
audit/run.py --seed 56568 -- --collect-eagerly    # and checked for 26 afterwards.
audit/run.py --seed 22667
audit/run.py --seed 20233 -- --collect-eagerly
audit/isolation.py
bucketbound chaos --seed 13935 --duration 300s --threads 2
bucketbound chaos --seed 81773 --duration 300s --threads 2
bucketbound chaos --seed 55470 --duration 180s --threads 2 --nodes 36 --databases 72 --promises-only
```

| Seed | Sent | Committed | Slowest recovery | After a kill | Cut pair | After the waves | Slowest refusal | Load | Result |
|---|---|---|---|---|---|---|---|---|---|
| 66222 | 151,692 | 53,564 | 17.6 s | 1.1 s | 5.4 s | | 2.7 s | 13 | Holds |
| 56568, eager | 142,524 | 50,678 | 16.2 s | 1.3 s | 5.4 s | | 3.6 s | 13 | Holds |
| 22667 | 187,217 | 60,452 | 16.5 s | 0.3 s | 2.7 s | 1.4 s | 2.9 s | 24 | Holds |
| 20233, eager | 158,488 | 67,229 | 16.8 s | 1.1 s | 2.6 s | 0.8 s | 2.5 s | 24 | Holds |

The waves were real: during the stalls, the nodes logged 142 and 279 forced verdicts, and in the whole phase 705 and 606 payments were
refused for depending on an aborted one. The four records have 306 answers after a 40003, and all keep promise 26. None of the 115
routes in `isolation.py` told the two cases apart. All 24 forgeries of the last record were caught. One of the two new ones at first
made a record that the checker could not read, and was rewritten.

| `chaos` seed | Nodes | Committed | Unknown | Slowest timed recovery | Result |
|---|---|---|---|---|---|
| 13935 | 4 | 109,453 | 972 | 6.2 s | All five promises kept |
| 81773 | 4 | 117,044 | 1,188 | 14.8 s | All five promises kept |
| 55470 | 36 | 122,261 | 8,172 | 5.5 s | All five promises kept |

Not covered, besides the gaps listed above:

- **Four nodes do not reach the teller** that clusters of over 32 use, so the audit says nothing of it. The run on 36 nodes is large
  enough, but it is one short run with `chaos`'s own checker, and nothing in it shows what the teller did, or aims a fault at it.
- Nothing here has the nodes or the load to show whether the jam on 200 is gone.
- The SQL answers that changed since 564378d, such as `statement_timestamp` in a transaction that runs twice.
- A pipeline with a Sync after each statement did conflict: 190 of the 3,276 such payments in the waves of seed 22667, and none of the
  13,072 sent as a string or with one Sync. libpq sends at each Sync, so those need not have arrived whole.

## Mass deaths on a weak bucket, on 5e29a43

Since ce5be55, [logs are wound up and verdicts forced](recovering-on-a-weak-bucket.md) by one node for all. Someone who wrote none of that
listed the promises again. Rows 1 to 27 still agree with the documents. 28 is new, and no earlier check was loosened.

`--mass-death` has eight nodes, 42 of the usual clients, and 300 who pay among twelve databases. One coordinator's records hang, sometimes with a
sixteenth of the bucket. After 1 to 4 s, half or all of the nodes are killed and wiped. For 14 s the bucket then answers only 150, 300 or 600
requests a second, and for the first 4 to 9 s of those the keys still hang. In six rounds of eight, the first node that is seen to read over
32 records is killed, paused or cut from the bucket. A run with no such walk fails `coverage`, as a forged record showed. The faults were aimed
by reading the walker's code, but the checks are the old ones.

Every seed was drawn at random and ran once, on a release build without LTO, at most three at a time on 10 to 20 cores each.

```sh
audit/run.py --seed 12758
audit/run.py --seed 52560 -- --collect-eagerly
audit/run.py --seed 83559                          # After --mass-death was added. The two above ran before.
audit/run.py --seed 12027 --mass-death -- --threads 2
audit/run.py --seed 11660 --mass-death -- --threads 2 --collect-eagerly
audit/isolation.py
bucketbound chaos --seed 14481 --duration 300s --threads 2
bucketbound chaos --seed 56022 --duration 300s --threads 2
bucketbound chaos --seed 83649 --duration 180s --threads 2 --nodes 36 --databases 72 --promises-only
```

| Seed | Sent | Committed | Slowest recovery | After a kill | Cut pair | Slowest refusal | Load | Result |
|---|---|---|---|---|---|---|---|---|
| 12758 | 155,617 | 70,394 | 18.8 s | 1.0 s | 2.1 s | 4.1 s | 11 | Holds |
| 52560, eager | 159,354 | 67,829 | 16.7 s | 1.1 s | 5.5 s | 4.0 s | 11 | Holds |
| 83559 | 156,402 | 71,158 | 17.8 s | 1.2 s | 5.5 s | 2.8 s | 7 | Holds |

| `--mass-death` seed | Sent | Committed | Unknown writes, of which committed | Rounds with a long walk | Most records read by a node | After the mending | Result |
|---|---|---|---|---|---|---|---|
| 12027 | 128,011 | 58,989 | 5,779, 3,173 | 7 of 8 | 128 | 1.3 s | Holds |
| 11660, eager | 116,178 | 54,024 | 6,625, 3,789 | 8 of 8 | 141 | 1.4 s | Holds |

| `chaos` seed | Nodes | Committed | Unknown | Slowest timed recovery | Result |
|---|---|---|---|---|---|
| 14481 | 4 | 101,133 | 1,034 | 12.4 s | All five promises kept |
| 56022 | 4 | 111,406 | 1,087 | 4.6 s | All five promises kept |
| 83649 | 36 | 221,994 | 802 | 16.1 s | All five promises kept |

All twelve strikes at a walker found one. None of the 115 routes in `isolation.py` told the two cases apart. `--doctor` was not repeated.

Not covered, besides the gaps listed above:

- **Progress while the bucket stays weak.** It is not promised, and not checked. In the four rounds at 150 requests a second, and one of the six at 300,
  at most two transactions committed in the 14 s. In the others, 295 to 2,247 did.
- **The collapse itself.** Eight nodes and walks of 141 records cannot show that 200 nodes no longer swamp a bucket. Mending also empties
  the bucket's queue at once, which is kinder than a real server.
- The record does not say why a node read what it did, so the struck walker need not have been the teller. No fault is aimed at an executor,
  at a shard's refusal of prepares, or at the turns in a lock's queue.

## With requests that linger, on a663cdd

Since 5e29a43, a bucket request whose caller has gone runs on for up to 3 s. Someone who wrote none of the code listed the promises again,
and rows 1 to 28 still agree with the documents. Four random seeds ran at the same time, once each, on eight cores each, on a release build without LTO.

```sh
audit/run.py --seed 48407
audit/run.py --seed 63361 -- --collect-eagerly
audit/run.py --seed 38769 --mass-death -- --threads 2
bucketbound chaos --seed 60855 --duration 300s --threads 2
```

| Seed | Committed | Slowest timed recovery | Slowest refusal | Result |
|---|---|---|---|---|
| 48407 | 67,169 | 17.8 s | 3.4 s | Holds |
| 63361, eager | 75,452 | 16.7 s | 4.0 s | Holds |
| 38769, mass death | 52,821 | 2.2 s after the mending | | Holds |
| 60855, `chaos` | 109,985 | 14.2 s | | All five promises kept |

By reading, `lingering.rs` is safe: its answer goes to nobody, and any request could already take effect after its sender gave up.
But **`--bucket-connections` is no longer a strict bound.** `Limited` frees a request's turn when its caller goes, so one that lingers holds a
connection uncounted. That was not measured, and no run here aims at it. `isolation.py`, `--doctor` and the run on 36 nodes were not repeated.

## The edges

Everything that broke in c31a4db lay outside what the audit sent. Someone who wrote none of the database listed the promises afresh
and added these. No earlier check was loosened.

| # | Promise | Check |
|---|---|---|
| 29 | A transaction that spans several simple queries, sent together, is atomic and never applied twice, even if the reply to its record is lost | `invented`, `torn`, `lost` |
| 30 | Each query is answered once and in order. 40001 or 40003 leaves a failed block, even if BEGIN came later in the request | `session`, `order` |
| 31 | A large transaction, by INSERT or COPY, in one database or two, keeps promises 1 to 9 | `bulk`, and all of theirs |
| 32 | COPY stores the rows that it was sent, or fails, while its table is altered | `bulk` |
| 33 | `pg_database` is in the order of transactions, on a deposed owner too | `listing`, `order` |
| 34 | `nextval` and `setval` are never rolled back. Only a `setval` that got 40001, 40003 or no answer is in doubt | `setval` |
| 35 | 57014 means that nothing committed, for large transactions and endless statements too | `resurrected` |
| 36 | A write whose client's node has died stops, and frees its database | `recovery` |
| 37 | Promises 1 to 16 hold on a squeezed bucket. With no other fault, commits go on and no node loses its lease | all, `squeeze` |
| 38 | `verify` accepts the stopped cluster, and names an object with one changed bit | `verify` |

33 more clients write the protocol's messages themselves. They cut transactions into queries at random and send up to several at once,
replace sets of rows of 64 KiB to 6 MB while columns are moved and retyped, create and drop databases while others ask for them, and
set sequences forward in transactions that end in every way. The storm now also narrows the bucket's bandwidth, requests or connections.
A run ends with 21 s at 2 MB/s and 150 requests a second, with replies to records lost at one node and then at all, and with a node
killed under its clients' endless writes.

**The new checks can fail.** `--doctor` now forges a record in 44 ways, and all were caught. And a shortened course of faults on c31a4db
found its known bugs unaided: 18 writes applied twice, a load with other values than were sent, a cycle through `pg_database`, and 818 sequence values
that went back. (That build opened so many connections during a cut that the audit's proxy ran out of files for a while.)

### What it found, on 5f3345d

One run of seed 15889, on a release build without LTO, at a load average of 67: 139,866 transactions sent, 30,242 committed, the slowest recovery 15.3 s.
Nothing was doubled, torn or stale. It **failed** `conflict`, `overload`, `session` and `lost`, for two reasons.

1. **A busy database jams once some payments are large.** The audit's old workload, unchanged, shows it with no fault: one write in 21 has
   a value of 200 KB. In 20 s of calm, side by side, c31a4db committed 6,269 transactions and 5f3345d 1,043. It also refused
   53 whole transactions for want of a lock, which breaks promise 16. With those values cut to 30 KB it committed 4,901, and refused 9.
   A prepare now [waits for uploads under its lock](round-the-log.md#prepares-wait-under-their-lock). Refusals under overload took up to 7.6 s,
   perhaps for the same reason.
2. **40001 did not always leave a failed block.** In `UPDATE ...; BEGIN; COPY ...`, and likewise with DROP DATABASE or a read of `pg_database`
   in place of COPY, a 40001 on the first statement left the session idle. The queries sent behind it ran outside any block, and COMMIT answered
   COMMIT. That happened 24 times, and is what `lost` reported. No half of a transaction happened to commit.

Two more runs on d197b9c failed in both ways again: seed 30221, eager, behind 20 MB/s, 2,000 requests a second and 500 connections, and seed 30134 with `--mass-death`.
The three records also show a third, harmless difference. After 40003 on one query, the next, `UPDATE ...; COMMIT`, ends the block although its
UPDATE fails (22 times of 22). After 40001, as in PostgreSQL, the block stays open and failed.

`isolation.py` failed there too, but the test was wrong: `pg_stat_activity` now exists, and a session's own `pid`, port and times differ between any two
connections. Those six columns are now compared only for being null or not, and the administrator keeps a session open on the other database meanwhile.

### After the last fix, on b609f8b

**The audit does not pass on this commit.** No run lost, doubled or tore a commit, or gave a stale answer. But promises 16 and 24 are missed.

8734da0 answered the first two findings, and the second did not recur in 9,756 late BEGINs. The third is now documented, so `session` requires exactly that
status there. The runs were recorded first, failed the old rule 11, 18 and 6 times, and were then checked again. This correction and that of `isolation.py` were [reviewed later](#four-corrections-reviewed).

Each seed was drawn at random and ran once, on a release build without LTO. All ran at the same time on ten cores, while the full test suite ran
too (load average 62). A start on 7d741ab was stopped after a minute, unchecked, when this commit arrived.

```sh
audit/run.py --seed 6116
audit/run.py --seed 22816 -- --collect-eagerly
audit/run.py --seed 14695 --mass-death -- --threads 2
audit/isolation.py
bucketbound chaos --seed 25600 --duration 300s --threads 2
```

| Seed | Sent | Committed | Slowest recovery | Slowest refusal | Failed |
|---|---|---|---|---|---|
| 6116 | 133,747 | 36,994 | 18.1 s | 5.8 s | `conflict` 9 times, `overload` 2 |
| 22816, eager | 127,253 | 36,438 | 16.4 s | 6.8 s | `conflict` 24, `overload` 6; `lost`, `bulk` and `session` for one transaction |
| 14695, mass death | 69,391 | 22,332 | 5.2 s | | `conflict` 159, `coverage` |

`chaos` kept all five promises, with 104,534 committed. None of the 116 routes in `isolation.py` told the two cases apart. `--doctor` was not repeated.

- **`conflict`: the jam is not shown to be gone.** In the 8 s before any fault, whole transactions still got 40001 for want of a lock. A run commits
  about half of what it did on a663cdd, though with large loads beside it and on a far busier machine. These runs cannot tell those causes apart. It needs an idle machine.
- **`overload`:** eight refusals took 5.3 to 6.8 s, against our limit of 5 s. Those reported were all for a lock.
- **A cancel can strike BEGIN.** `BEGIN; UPDATE ...; INSERT ...`, with a large INSERT, got 57014 before BEGIN was answered, and left the session idle. The SELECT
  sent behind it ran outside any block, and COMMIT answered COMMIT, which the audit takes as an acknowledgment. Nothing was written. But a write sent behind
  it would have committed alone. PostgreSQL should do the same for a cancel during parsing (reasoned, not tried). It is neither fixed nor documented, and the check was left as it is.
- **`coverage`:** in the short run with mass deaths, no ALTER TABLE happened to commit during a load. The other two had 8 and 12 such loads.

Not covered: bursts in the extended protocol with a late BEGIN, several clients setting one sequence, how soon a timeout or cancel acts,
commits *in proportion* under a squeeze, and everything in `docs/security.md` beyond `isolation.py`: logins, limits, sessions that must end, and hostile tenants.

## Four corrections, reviewed

Someone who wrote none of them compared each with the test that it replaced. **Each excused more than it had to, and has been tightened.**

| Correction | What it must excuse | What it also excused | Now |
|---|---|---|---|
| `session` in `check_edges.py` (0c67f96) | A query that holds the block's COMMIT, and was sent before a 40003 came, ends the block | The same query if it was sent after the 40003 came. No client of the audit sends that, so no record was misjudged | It compares the two times |
| `isolation.py` (7d3d1da) | A session's own `pid`, port and times differ between two connections | Any value in a column with one of those six names, in any answer. A neighbour's `pid` or `query_start` would have passed | A value is excused only if it is this connection's own `pid` or port, or a time within its life |
| Endless searches (9199866), from `values/tests/limits.rs` to `known_attacks` | These functions now count their steps, and no longer fail at a fixed size | A search that nothing can stop. A brief run is refused for its arguments' memory or steps, and a long one has 5 s to stop | `an_endless_search_ends_with_its_budget` calls each function directly, and shows that the search begins |
| The warm-up in `sql/tests/engine/indexes.rs` (f0f8e96) | One UPDATE takes 10,800 steps on its first run, of which 10,000 are planning | Any cost in any statement's first run. That is the very run that `a_partial_index_still_serves_after_its_drop_is_undone` is about | No warm-up, and 10,000 steps as before. That UPDATE gets 12,000, and then 2,000 for a second run |

- **`session`:** we gave the old rule and the new ones 310,080 made-up records: five transactions of four statements, cut into queries in every way, with
  one of three errors or none in each query, every status, and sent at once or in turn. The correction accepted 132 that the old rule refused, and now accepts the 66
  that were sent at once. It refuses their 66 twins with the old status, so exactly one status passes, as before. `check_doubt` still demands that the query says 40003.
- **`isolation.py`:** none of its 116 routes tells the two cases apart, and 32 do with `--doctor`.
- **The searches:** with the counting of steps taken out of `?|`, `known_attacks` still passed. The new test failed, after 29 s in one call.

The audit itself was not run again for this review.

## Where the audit was wrong

Both corrections were tried on the records that had failed, without running again.

- It expected serial values in the order of commits, which PostgreSQL does not promise either. It now requires exactly the
  right set of rows.
- It took any 40001 as final, even one that the client undid with ROLLBACK TO before a COMMIT whose answer was lost. Such a
  transaction is now unknown: it must be whole or absent, and the undone writes absent. The documents said "never will be"
  without this exception, and now state it.

It was also too kind: in the first four runs, each answer in a failed interactive transaction could be true of a different
moment. Requiring one moment found bug 3.

Two earlier runs were void. The proxy read `/proc/net/tcp` to learn who was calling, which starved it, and in one of them a
paused node died silently, most likely of the SIGHUP that a stopped process gets when its shell exits.

## One merchant against another

`audit/isolation.py` tries 115 routes as a merchant: qualified and disguised names, `search_path`, views, catalogs, `regclass`,
sequences, locks, COPY, `pg_cluster` and logins. It does so while the other database exists and again after dropping it. No answer
differed in any field, and the other database was untouched. With one grant too many, 32 routes differ. By hand, a twin database
with the same schema, whose plans are shared, did not leak its name either. Timing was not examined.

The client test first expected "permission denied" from `\dt other.*`, and now expects nothing at all, as for an absent database.
That is as strict, and on detection stricter: the old form never compared the two cases. It also shows that `\dt` lists the role's
own tables, so an empty answer is not a broken command. It compares standard error too, and needs psql to succeed.
