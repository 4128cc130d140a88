# Provisional answers, which an ending vouches for

Kind: decision. Area: sessions. Status: current.

**The problem.** An ORM's payment waits four times for the bucket, and [no wait can safely go](three-waits-for-a-payment.md). A row's next holder also waits until the last one's payment has settled, so eight clients that paid between one pair of merchants committed 4.3 times a second.

## What was built

A session that asks is answered from the tip. A writer's COMMIT needed no change, since it runs every step again under its locks. Any other ending proves what was shown. `models/provisional.py` has the rules.

| Question | Options | Chosen, and why |
|---|---|---|
| How a reader of one database ends | Compare at a joint snapshot, or wait for its own pin | Its own pin. That is what a first read does by default, and a busy row cannot make it conflict |
| How a reader of several ends | An empty transaction, as a writer's would be. Or a joint snapshot | The snapshot, since an empty transaction holds up the next writers. It first waits for each pin to take effect, or it would be older than what was shown |
| What must be proven | Teach each feature about unproven pins. Or prove all that was shown before any step that is not provisional | The latter. Errors, `setval`, cursors, lists of databases, joins and copies then find an ordinary transaction. An error costs a wait more, and its statement runs twice |
| Which steps may be provisional | All in a block, or only those whose client is waiting | The latter. Whenever the session itself goes by an answer, it already asks for true ones |
| How it travels | A third kind of `Reads`, which would reuse the path of leased reads. Or a reply of its own | A reply of its own. A ticket that is ready at once would have made a `Proof` of nothing |
| An error of the session's own, such as bad syntax | Keep the transaction until its ROLLBACK, or prove it first | First, so that its locks end with the error, as in PostgreSQL. If that fails, the ROLLBACK gets 40001 |

**Rights are never provisional.** The design did not mention them. A role could have read by a grant that was then aborted, or for ever at a replaced owner. So a step is withheld if its version's definitions or rights differ from the settled ones, or it has row security and has not settled.
At first that left out views and `SECURITY DEFINER` functions, which hide rows as a policy does: one that went by `current_user` showed a role a row that a lost write had meant to give it. They now count as row security, unless the role owns them or may read every table anyway (`a_lent_row_is_never_provisional`). To ask whether the statement itself had borrowed rights would make fewer wait, but each path through stored code would have had to report it.
A role that is no superuser also needs a confirmation of the last 2 s, as any open transaction does. One serves the whole node, and the next is asked for after a second. A read lease would have done too, but makes every takeover of that node wait.

## Figures

Three nodes on the simulator's clock, with a bucket of 20-80 ms and clients that take 1 ms for each statement (`sim/tests/provisional.rs`, three seeds of 10 s).

| | By default | Provisional | Goal |
|---|---|---|---|
| Eight clients pay between one pair, commits a second | 5.8 to 6.8 | **51 to 57** | 100, or PostgreSQL's 67 |
| Sixteen, and thirty-two, on one seed | 7.2, 9.1 | 109, 174 | |
| Payments' p50 and p99 in ms, with rows as busy as at 30,000 tx/s (`sim/tests/interactive.rs`, one seed) | 213, **290** | 114, 184 | A p99 of 270, and 190 |
| Eight count and then insert: tries that get 40001 | 92% with Django | 43% | Under half |

**The goal for the pair is missed, and the row is no longer why.** Each client waits about 130 ms for its own COMMIT, which is two writes in a row, so eight cannot make more than about 60 a second.

On `dev` with three nodes and eight psycopg clients, each setting ran for 8 s, three times in turn. It was a dev build on a machine with three times as much work as cores, which keeps each transaction open for longer.
The pair made 5.6 to 5.9 commits a second by default, and **47 to 50** with provisional answers. Of the tries that count and insert, 91% were refused by default, and **49 to 53%** with them, at 58 to 63 commits a second. The balances and the numbers were right.

A release build (e8630075) on the same busy machine made 53 and 54 commits a second, in two runs of 8 s, and 105 with sixteen clients. So the 19 ms between commits is not a turn at the row. It is one client's 150 ms, shared among eight:

| Mean ms | `BEGIN` | The first lock | The second | Two updates | `COMMIT` |
|---|---|---|---|---|---|
| One client | 0.2 | 0.3 | 0.5 | 0.8 | 126 |
| Eight | 0.5 | 2.1 | 0.5 | 0.8 | 147 |

Eight clients need a cycle of 119 ms for 67 a second, which is less than a lone client's COMMIT, and 80 ms for 100. Only a commit with one write to the bucket in place of two could give that.

What each change gave the clients that count, on one seed:

| | Commits a second | Refused |
|---|---|---|
| Provisional answers alone | 71 | 67% |
| After a conflict, COMMIT pauses for up to eight times as long as the transaction was open | 64 | 50% |
| And a step that reads a write which is not yet durable hurries the log | 105 | 43% |

Hurrying did nothing for the payments. It costs PUTs only where provisional sessions meet, and no more than holders of locks already cause.

## What went wrong

- The first build withheld every call of stored code, and `RETURNING` on a partitioned table. Their answers list a search that found nothing to search. Only a test that times each kind of statement showed it, since a wait is never wrong.
- Five mistakes were not caught at first. One story's ROLLBACK undid the SET that had come with its BEGIN, so it tested the default. And an error that was meant to be the session's own went to an owner.
- We expected conflicts to be rare once a transaction is open for 3 ms. But clients that one batch has answered begin again together, and all but one fail.

## What it meets

| Feature | |
|---|---|
| Rights, row security | See above. `a_right_is_never_provisional` |
| Savepoints, locks, stored code, partitions | Answered at once. A lock moves only its own database to a newer version. The generated conversations run with provisional answers too |
| Cursors and portals | A query with more windows is proven, and so is the rest of its transaction, since later windows need the same version at any owner |
| Joins of several databases, shared databases | They wait as by default. A transaction that goes by a copy stays proven. The storms of joins and of shared reads have provisional sessions |
| Fleet tables, exported snapshots | Both must come first in their transaction, which then reads the past. After a provisional answer they are refused, as after any other |
| The past, expiry, erasure, copies, backups | They read only what has settled. A pin on an unsettled version is what an early count already had |
| The feed | It has only commits. Debezium's sessions stay proven, since their reads end at a watermark |
| Memory | A flag for each database |
| Failover, handovers | An unproven pin is not made again, so the next step gets 40001. An ending compares at the new owner |
| A rolling upgrade | Nothing is sent before format 14, and the session waits as by default |

## What is left

- A handover fails a provisional transaction that it would not fail by default. A new pin could be taken at the tip, if every step were compared there before anything could prove it.
- `bench --interactive --answers provisional` has not been run at 30,000 tx/s, and the simulator leaves out the time that work takes. By default, payments still miss their goal.
- The audit in Python has no provisional sessions.
