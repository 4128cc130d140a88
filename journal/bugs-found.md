# Bugs found by the fault tests

Kind: check. Area: testing. Status: done.

What each was, what found it, and the fix.

## Found on real processes

| Bug | Found by | Fix |
|---|---|---|
| A retried payment heard "insufficient funds" where it should have heard "duplicate key". A transaction sent whole but with a savepoint took the interactive path, where its INSERT got an early count that nothing vouched for | The checker, as a cycle of two transactions: in `chaos --seed 12`, and in the test that kills a coordinator after its record. No fault is needed | No early counts while the client has sent more without waiting |
| After a takeover, a convoy of deadlocks on the busiest database held requests for up to 10 s | `chaos --seed 11`: the bars for stalls and answers | The owner enforces the order of locks: `lock-order.md` |
| A paused coordinator could stall a healthy database for longer than 2 s. Each lock request that it had left in the queue got the lock in turn, for a whole 600 ms term | `chaos --seed 11`: a stall of 2.9 s in a short pause. The cause is from reading the code | Once one of a coordinator's locks lapses, its earlier requests are refused |
| An owner cut from the bucket kept requests waiting for 5 to 6 s, though it knew after 2 s that its log was stuck | `chaos --seed 12`: the bar for answers | A wait ends as soon as the log is stuck |
| A `serial` column gave out one value twice, so a plain INSERT failed with 23505. An interactive transaction kept the value that it had reserved while another dropped and created the database. By the code, `setval` and `RESTART IDENTITY` did the same | `audit/run.py`, seeds 1 and 2. No fault is needed | A grant names the setting of the counter that it came from, and is void under any other |
| A node that started while the bucket was paused for 17 s gave up after 15 s and exited, while running nodes carried on | `audit/run.py --seed 2 -- --collect-eagerly` | A starting node waits two minutes for a silent bucket |
| An interactive transaction read one database, and then heard 3D000 from another that was dropped only after that reading. The error came from reserving a sequence value, which runs on the tip | `audit/run.py --seed 2 -- --collect-eagerly`, as a cycle of four transactions. No fault is needed | A reservation that finds its sequence gone is a conflict |
| A node whose clock had stopped still answered pings, so calls to it hung even after it had been given up and replaced. Soon every client was waiting on it, and a database committed nothing for 31 s | `chaos --seed 44 --together 1`: promise 5. Now the test `an_owner_whose_clock_stops_...`, which fails without the fix | Hang up on a peer that has been given up. Until its heartbeat expires, such calls still wait |
| **Half of a split cluster kept its clients and refused them everything,** so databases whose clients were all there committed nothing for up to 36 s | `chaos --addresses` on 200 nodes: promise 5. See [separate-machines.md](separate-machines.md) | A node that is cut off closes its sessions and refuses logins |
| A healthy database stalled for 2.1 s when another node was cut off one way. A payment that followed one of that node's began its own one-second wait for the verdict, though its participant had been waiting since the cut | `chaos --seed 102 --duration 370s` at `18dc56d`: the bar for stalls. The cause is from the logs, which show two waves of forced verdicts, and from reading the code | A coordinator that gets no verdict in 300 ms also asks the participant that named the transaction |
| A healthy node handed two databases to one that was cut off from the bucket, and they were out for 3 and 15 s. The cut-off node still answered pings, and had no load | `chaos --seed 108 --duration 370s` at `18b4383`: the bar for stalls | Before a handover, the taker confirms through its own log |
| With that participant asked too, a one-way cut still stalled a healthy database for 2.1 s, and four others for 1.7-1.9 s: a second's wait, several round trips to force, and a commit, with cores short | `chaos --seed 109 --duration 370s` at `18b4383`: the bar for stalls | Verdicts are forced after 840 ms, which still leaves 240 ms for the record after the vote deadline. The margin stays thin |
| A database that was handed to a node just as it began to shut down was out until that node exited, which took 7.8 s | `bench` with eight restarts: the longest outage of any database. The cause is from reading the code, and the story `a_shard_arrives_at_a_node_that_is_leaving` shows it | A node that is leaving opens what its leases name |
| A transaction sent whole could conflict if it had a savepoint and ended in ROLLBACK, because it ran a step at a time | `audit/run.py --seed 901`. No fault is needed. The check was at first narrowed to excuse it, which a second reader caught: [independent-check.md](independent-check.md#six-more-promises-on-a4399f5) | It runs whole, as it does with COMMIT (`564378d`), and the check no longer excuses it |
| **Writes jammed for over 30 s** after nodes rejoined a cluster of 200, and 21,710 transactions were given up | `bench` beside `chaos --addresses`, at `a4399f5`. See [separate-machines.md](separate-machines.md#the-busiest-databases-jam) | A part whose shard is rewound under its lock runs again, and is not refused: [waves-of-aborts.md](waves-of-aborts.md) |
| `verify` passed a roll-up in which a frame's length had grown. The entries were still read right | `it_passes_a_crashed_cluster_...`, once; then `no_bit_can_change_unnoticed` | The length must fit its chunk |
| On a starved machine `status` said that running nodes do not answer, because it seeded its random generator within their two seconds | Four tests that ask who owns a database: [tests-that-passed-by-luck.md](tests-that-passed-by-luck.md) | It seeds first |
| **200 nodes collapsed after two kills at 90,000 tx/s, and did not recover when the load ended** | `bench`, at `875ec2f` | Fewer verdicts are forced: [forcing-storms.md](forcing-storms.md) |
| Three of 800 databases were out for 31-32 s, while a machine that had lost over half its time to its host kept dropping out | `chaos --addresses` on 200 nodes, at `875ec2f`: promise 5 | **None aimed at it.** We did not establish that they were on that machine |
| After a full restart, 115 of 800 databases were out for up to 48 s, while a bucket of three servers left requests unanswered | The same, at `e128c29` | **None.** With six servers it was 9 s. See [runs-on-separate-machines.md](runs-on-separate-machines.md#faults) |
| **200 nodes never recovered from a split, while one bucket server was starved** | The same, at `ce5be55` | Slow work is no longer repeated by everyone: [recovering-on-a-weak-bucket.md](recovering-on-a-weak-bucket.md), which also lists the stalls found in its reviews |
| After a machine was destroyed, 13 of 800 databases were out for up to 36 s, while machines had no ports left for a starved bucket | The same on 100 nodes, at `5e29a43`: promise 5 | Requests that lose a race [keep their connections](recovering-on-a-weak-bucket.md#ports). Of two more runs, one was stopped before the checker had finished, and one passed, with an unexplained 27.8 s in the split |

## Found by the simulation

Seeds are those of the commit that found each. Any change to a node changes what a seed does, so each bug has a story too,
which we ran with the fix taken out to see it fail.

| Bug | Found by | Fix | Story |
|---|---|---|---|
| **A handover lost acknowledged commits.** Two payments had different coordinators, and the giver heard of the later one first. That settled the tip, but the settled version only advanced over verdicts that the giver had heard itself. Its last snapshot stopped short of both, and a handed-over epoch's log is never read | Seed 127, the only one of the first 5,000. It takes only a handover and one late message | A snapshot advances to the last version known to be settled, and a handover is called off unless its snapshot covers the tip | `decisions_arrive_out_of_order_at_a_handover` |
| **A database was out for ever for one node's clients.** That node had given the owner up, but only the owner's executor announced deaths, and the executor saw nothing wrong | The calm: 8 of the first 5,000 seeds, such as 1588 | Whoever gives a node up announces it, if the next listing shows that nobody has | `only_one_peer_gives_a_node_up` |
| A whole transaction with a savepoint was told "1 row" by a write that was later lost, and then "duplicate key". It is the first bug in the table above, seen from another side | Seeds 6122 and 6805 of 15,000, as a cycle | As above | `a_savepoint_comes_between_a_count_and_an_error` |
| A late copy of a node's "aside" mark outlived the node, and stayed in every listing for ever. On a living node it would have kept shards away for good | The check that a calm cluster leaves no marks: seed 4968 of 10,000 in `storm_with_chores` | A node repairs its own mark, and a mark without a heartbeat is struck off | `a_mark_lands_after_it_was_taken_back` |
| **A dead node's database was out for over 30 s.** Two of its old heartbeats, whose PUTs had timed out, landed 8 and 19 s after it died, and each started its lease again | Seed 230 of `storm`, after an unrelated change of timing. With the fix taken out and put back, that seed failed and passed | Each heartbeat is a byte longer than the last, so a listing shows which are late. One that is newer than any that a peer has seen can still delay it | None: a trap cannot hold one heartbeat and let the next pass. `beat.rs` has a test |

## Found by reading

| Bug | Fix | Test |
|---|---|---|
| A floor's key could be freed between our LIST and our GET, and taken by a stale sealer's last floor with a void seal. We would then have claimed shards from a log that was still being written | List again after reading a last floor | The variant `no-second-listing`, caught by `a_void_truncation_point_takes_a_freed_key` |
| Two threads can announce two log positions as durable out of order. A handover that heard of the later one could snapshot without an entry in the earlier, whose client was about to be told that it had committed | The same check on a handover's snapshot | None: the simulation has one thread |
| An interactive transaction's pin outlived its epoch. If the shard was handed away and back meanwhile, the pin's pages could be gone, and its client would hear that the database was corrupt | A pin ends with its epoch, and the client retries | None: no simulated client thinks for that long |
| A transaction could see a database both created and absent. "It does not exist" comes from a listing if the name has never had a lease, and nothing tied that to the moment of the other answers: those before it in a whole transaction, or those after a ROLLBACK TO | The whole transaction lists again after its answers, and starts over if a lease has appeared. Under a savepoint the name is claimed, so that the error is replayed like any other | Both stories in `births.rs`. Without the fix they fail under 39 and 60 of 60 seeds |
| **Wrong answers from a quoted literal that a partial index also has.** With an index `WHERE n > 5`, `'5' = (SELECT n ...)` was false for 5, and a UNION repeated a row. The literal was bound before the index was met and given its type after, and so became a constant that was still text | Such a constant is read as the type that its place wants | The end of `answers/queries.txt`, recorded from PostgreSQL |
| `COPY t TO STDOUT` failed with 42703 for any table that had ever lost a column | Its list of columns leaves the dropped ones out | `conversations.txt`, which PostgreSQL must pass too |
| Three definitions differed from PostgreSQL's. `DROP COLUMN ... CASCADE` failed if a generated column used it. A change of type checked old rows against `NOT VALID` constraints. The comment on an index or view outlived the table that took it along | The generated column goes too; only valid constraints are checked again; comments are swept up | The end of `answers/definitions.txt`, recorded from PostgreSQL |
| A sequence that a view, a check or a default such as `'INV-' \|\| nextval('s')` named could be dropped or renamed, or never have existed. Every insert then failed with 42P01, or drew from whichever sequence took the name | The name is checked when it is written. A drop is 2BP01 or cascades, and a rename is followed, or refused for a view. The names are found in the stored text, so the catalog's format is as it was | `answers/definitions.txt`, recorded from PostgreSQL |
| The parts of an `ALTER TABLE` ran as written, and PostgreSQL's run kind by kind, drops first. `ADD b int, DROP b` succeeded, and `ADD CONSTRAINT c ..., DROP CONSTRAINT IF EXISTS c` silently left no constraint | PostgreSQL's order | The same |
| **`nextval` and `setval` were not called** for rows that `OFFSET` skips, or for a subquery's output that nothing reads. `SELECT count(*) FROM (SELECT setval(...)) s` did nothing, and a block of numbers taken with `OFFSET` would have been given out again | Such a query becomes a WITH member, whose outputs SQLite works out in full | The end of `answers/writes.txt`, recorded from PostgreSQL |
| `statement_timestamp()` and `clock_timestamp()` gave the transaction's time, so the rows of one transaction tied | A statement carries the time at which it came. `clock_timestamp()` is refused | The end of `cases/transactions.sql`, put to PostgreSQL too |
| **One statement could exhaust a node's memory.** Rows that it held were measured without the digits of their NUMERICs, so the limit of 256 MiB let through millions of copies of `1e131071`, of 54 KB each. `sql` had its own copy of `Value::size`, which lacked that case | The copy is gone | `rows_that_are_held_count_as_memory` |
| `?\|`, `?&` and `-` on a long JSON array and a long list of keys took the product of their lengths, and nothing can cancel a function | At first the bound that `@>` already had. Now they count their steps | `an_endless_search_ends_with_its_budget` |
| A sequence value could be granted twice. The owner looked for a settled ceiling after it had let go of the lock. Had that thread stalled for a bucket round trip, its reservation could have been rewound, and the ceiling found been that of a later reservation of the same value | The settled version is noted under the lock | `a_rewound_reservation_finds_a_later_ceiling`, written later. The simulation has one thread, so a setting stands in for the stall. Without the fix it fails under 48 of 100 seeds |

## In a connection

The first two were reported from outside. See [the model of a session](a-model-of-a-session.md) and [typed statements](statements-keep-their-types.md).

| Bug | Why our tests missed it | Fix | Test |
|---|---|---|---|
| **A payment was applied twice.** After 40003 the session read the transaction's later messages again, without their BEGIN | Generated conversations had no faults, and the fault tests had four fixed shapes | Those messages are answered by their tags alone | `a_payment_whose_decision_is_never_answered_is_applied_once`, the model, and the variant `reread-in-doubt` |
| **COPY stored other rows than it was sent** if the table was altered meanwhile, or before COMMIT ran it again | No test had a second connection during a COPY | It carries its columns' fingerprint, and gets 40001 | `copy_stores_the_rows_that_it_was_sent_or_none`, `what_was_sent_for_one_schema_is_not_stored_under_another` |
| After 40001 the same payment's UPDATEs committed without its INSERT | As the first | The block stays, failed | `no_part_of_a_failed_transaction_runs_again_by_itself` |
| **A binary parameter was read as another type** after ALTER TABLE or a change of search path, or by the replay at COMMIT | Only result columns were ever changed under a prepared statement | The first description or answer fixes the types, and the digest covers them | `a_prepared_statement_meets_changes_as_in_postgres` |
| A read-only transaction wrote after `SET TRANSACTION READ WRITE` or a change of `default_transaction_read_only`, and ran `FOR UPDATE`. RELEASE and AND CHAIN kept the wrong modes | The generator had no modes | PostgreSQL's rules, in `session/modes.rs` | `generated_transaction_control` |
| `CREATE INDEX CONCURRENTLY` and `VACUUM` ran inside a block, and `LOCK TABLE` outside one | Nor had it these | The same | The same |
| A portal skipped rows: an Execute that an error had dropped still used them up, and ROLLBACK TO brought the portal back. Portals also outlived the savepoint that they were opened under, and saw writes made after their Bind | Generated portals were unnamed and read at once | `session/portal.rs` | The model |
| After a failed Parse or a simple query, Bind ran the unnamed statement from before | Every generated Bind followed its own Parse | It is dropped, as in PostgreSQL | The model |
| If a simple query's commit failed, the error was put on its last statement that needed a database, or on an Execute before the query, whose client then waited for ever | No generated commit could fail | Only the last tag is taken back | The model |

## Answers that went round the commit path

| Bug | Why our tests missed it | Fix |
|---|---|---|
| **A deposed owner said that a dropped database existed,** to `pg_database`, a login and a Describe | The checker reads only rows, and the short cuts looked harmless | [Every answer needs a proof](proven-answers.md) |
| **`pg_database` showed half a transaction, and allowed write skew.** So did `pg_roles`, and a catalog query about an absent schema | No test read a catalog while it changed | They are read inside the transaction |
| Beside a user's table, or through a view, `pg_database` listed one database | Only the test of isolation tried it, where that is the right answer | The first is supplied, and the second refused |
| **A sequence value was given twice** after a `setval` that was rolled back, after ROLLBACK TO, or after a whole transaction had failed | The checks counted only committed values, and never called `setval` | [They are never rolled back](sequences-outside-transactions.md) |
| **A node aborted when it could not write its log,** and would have hung on a pipe that nobody read. A limit on file size killed it | Tests always logged to a healthy file | [A bounded buffer and a thread](overdue-requests.md#the-log-and-the-cache-disk) |
| A cache disk that hung stopped every read of what it held | We had corrupted and wiped the cache, but never stalled it | After 300 ms a read goes to the bucket |
| A long statement could wait for ever for a page, and a call for a peer that had lost it | The simulator blocks no thread, and its connections lose nothing without closing | [Every request is watched](overdue-requests.md) |

## In the mending of those

Found by reading the fixes above in order to break them. See [a second look](a-second-look-at-the-edges.md).

| Bug | Why our tests missed it | Fix | Test |
|---|---|---|---|
| **A sequence value was given twice.** A transaction that failed under a savepoint was run again, and its `setval` with it, which had just been made to outlast a failure | In the storm, only the client that set a sequence drew from it | Nothing that calls `setval` is run twice | `a_setval_comes_before_an_error_under_a_savepoint` |
| A `setval` in a default, a check or a view, or with its name in quotes, could still be run twice | Every test called it plainly | These are refused | `constraints.txt` |
| A row that breaks a `NOT VALID` foreign key could be updated twice in a transaction, and a prepared statement read its times in the present zone | Both were known, and listed as differences | [The first now fails as in PostgreSQL, and the second is refused](a-second-look-at-answers.md) | `constraints.txt`, `a_time_without_an_offset_is_refused_in_another_zone_than_it_was_prepared_in` |
| **123456789 was stored as 123456792.** A statement took its parameter's type from a deposed owner, or from its transaction's snapshot, after the column had been widened, and kept it | Types were tested on a backend that has neither | Such types are a guess, which each run checks | `a_statement_is_typed_by_an_outdated_schema` |
| **A cancellation could fall on a BEGIN,** and the statements sent behind it then committed one by one | The model allows 57014 anywhere, and its faults come only from the backend | It falls on the next statement | `a_cancellation_never_takes_a_transaction_out_of_its_block` |
| A grant made with a cluster's first role outlived a concurrent DROP DATABASE | It was known, and left | The DROP's transaction checks that there are still no roles | `the_first_grant_races_a_drop` |
| A prepared statement whose first run failed took its types from a later schema | The same | It is described after the failure | `a_statement_whose_first_run_fails_has_its_types_all_the_same` |
| The oid of a database or role was its place in the list | No test read one twice | It is a hash of the name | `a_database_or_role_keeps_its_oid_whatever_else_is_listed` |

## At the front door

| Bug | Why our tests missed it | Fix |
|---|---|---|
| **The administrator's password could be guessed offline,** from the salt shown for an unknown role | They checked that the two refusals were alike, and not what the salt came from | [It comes from the cluster's key](the-front-door.md) |
| **After NOLOGIN and a new password, an open session still wrote, and could set the password back** | They expected both to hold only for the next login, as our documents said | Its sessions end, and its own changes check its identity |
| A role could store a verifier with a 40 MB salt, which every stranger could then have sent | Fuzzing never made a valid verifier | Bounds on all that a role stores |
| Connections that never logged in took every seat, and idle ones blocked `/health` | The limit was tried only with clients that had logged in | A lobby apart from the seats. For HTTP, the oldest makes room |
| Idle sessions outlived NOLOGIN if each of two owners of the roles had made one change. This was in the fix above | Its tests killed no node | The hint is the tip's own version. `idle_sessions_are_ended_by_each_new_owner_of_the_roles` |

## In a hostile statement

All but the last were reported from outside. See [an account for every statement](an-account-for-every-statement.md).

| Bug | Why our tests missed it | Fix | Test |
|---|---|---|---|
| A thousand `JOIN`s overflowed the stack | The list of deep shapes had none, and the parser does not count them as nesting | They count towards the tree's height | `hostile`, `every_shape_at_every_size` |
| A `LIKE`, a regular expression or a logarithm ran on beyond any cancel | Cancels were tested only on loops that SQLite runs | Every loop pays the account | `hostile`, `every_function` |
| Short statements took gigabytes | Tests checked the limits that we had written, and never measured memory | The allocators report to the account | The same, and `operations`, `memory` |
| An interactive transaction escaped the limit on writes | It was tested with one statement | The overlay's pages are counted | `an_interactive_transaction_may_write_no_more_than_any_other` |
| Naming 1,500 constraints held a serving thread for 2 s | No test had a wide definition | It pays the account | `every_shape_at_every_size` |

## In definitions, catalogs and names

Our generator made one schema and then only queried it, and our written cases held the checks that we had thought of. So none of
these could show. [definitions-and-names.md](definitions-and-names.md) has what now looks for them.

| Bug | Why else the tests missed it | Fix |
|---|---|---|
| ON UPDATE CASCADE missed a key that went from 1.0 to 1.00, or from 0 to -0 | Every generated key was an integer | A parent's key has changed if its bytes have |
| A foreign key between `text`, `char` and `varchar`, or from `numeric` to `real`, compared in the wrong type | The same | The value is cast to the key's type |
| An action on a generated column left an orphan, and one on an identity column overwrote it | No test had both on one column | 42601 and 428C9 |
| A deferred key could be dropped, or its table truncated, with a violation pending | No test defined anything in mid-transaction | 55006, whenever a check is pending |
| The check after SET DEFAULT was deferred | The generator had no SET DEFAULT | Only NO ACTION is deferred |
| SET CONSTRAINTS ALL missed other databases, and keys that were made after it | Each case had one database | The session carries it |
| A primary key that a view's GROUP BY relied on could be dropped. Renaming or dropping another column could change what a view read | Views were never altered under | The key is among the view's uses, and views are bound again after such a change |
| After ALTER TYPE, `DEFAULT '2027-1-1'` was read as the new type | Defaults were compared before a change of type, never after | Casts are written out first |
| NULLS FIRST, INCLUDE, NO INHERIT, MATCH FULL, UNLOGGED, TABLESPACE, operator classes and storage parameters were parsed and ignored | Nothing read them back | A grammar and a tree of our own |
| Defaults came back without their casts, so ActiveRecord stored NULL | The one recorded default was `0` | `system/spell` |
| Later entries of `search_path` were ignored, `current_schema()` had two answers, and a missing database was 3D000 | Every case set a path of one entry that existed | `Naming` |
| CREATE SCHEMA on a merchant's connection made a database, and DROP SCHEMA public dropped the merchant's | Every case connected to `postgres` | Refused |

## In queries and values

[The entry](checks-that-postgres-makes.md) says how these were found. The cases are in `answers/cases/checks.sql` and the values suite.

| Bug | Why our tests missed it | Fix |
|---|---|---|
| **In WITH RECURSIVE, a member that had a table's name read the table,** if it was used before it was defined. `FETCH FIRST` on a member was ignored | The generator never hides a table, and nothing checked that each field of a node was read | Members hide tables from the start. Nodes are taken apart field by field |
| **`GROUP BY ()`, `pg_typeof(sum(a))` and an aggregate in an unused window gave a row for each row,** or none | In every generated query that groups, SQLite could see that it does | The binder says so itself |
| **`NOT EXISTS (...) IS NULL` was read as `(NOT EXISTS ...) IS NULL`** | Pairs of operators were tried on plain operands only | Refused |
| A join's USING column showed `1` for `1.0`; `16777217 IN (x::real, 1)` was compared as reals | Generated joins and lists have one type | PostgreSQL's choice of side, and of operator |
| `upper(x COLLATE "C")` changed letters beyond ASCII | COLLATE was tested for order only | Refused |
| `concat` and `to_json` gave a `regclass` as its oid. `U&'\0000'` made text with a zero byte | Drivers cast them first; no case had the escape | The name; 42601 |
| `SET id = id + 1` gave 23505 where PostgreSQL, with the rows in another order, succeeds | Our cases inserted rows in their keys' order | Refused |
| An INSERT whose constant did not fit its column drew an id first | Until lately a failure gave its ids back | Constants first |
| Taken though PostgreSQL refuses: a set-returning function in CASE, COALESCE or a condition; FOR UPDATE of what cannot be locked; LATERAL across a RIGHT JOIN or to an UPDATE's target; recursion under an outer join; a cast as a key for its column; our own helper functions; reserved words as names; COPY of a view | The generator writes only valid queries | Each check, and PostgreSQL's own grammar |
| Comparing a timestamp with a date beyond the year 294276 failed; so did `variance` of huge numbers | The suite cast the operands itself, and had no such numbers | Neither overflows |
| Some powers of two were printed with a digit too many; `-Infinity ^ n` lost its sign for a large odd `n`; `\w`, `\s` and repeated groups matched otherwise; overflowing intervals had another code | Arguments were drawn at random from short lists | Fixed or refused. Every argument now takes every odd value |
| A statement of 4,000 `+` signs held a serving thread for 50 ms, unpaid and unstoppable, in PostgreSQL's grammar | The hostile shapes were made for our own parser, and their bound is 300 ms | The grammar is paid for first, and not shown long runs of signs or deep brackets. `hostile/grammar.rs` |
| An upsert did nothing, or failed, when another part of its `WITH` freed or took its key | No case had an upsert and another write on one table | Refused when they meet |
| A row whose parent another part of the statement deleted was cascaded away, where PostgreSQL gives 23503 | No case wrote both tables of a cascading key at once | Its check keeps its place in the queue |
| `UPDATE t SET v = coalesce(v, 1 / 0)` wrote, and a failing INSERT of several rows drew ids | The generator lets pass any error that may depend on the plan | [Constants are worked out first](a-second-look-at-answers.md#constants) |
| `upper` of a `COLLATE "C"` column changed letters beyond ASCII, in generated columns and unique indexes too | The generator's text in such columns was ASCII | A column hands its collation on |
| `GRANT ... ON SCHEMA x`, on a merchant's connection, gave rights on the database `x` | Grants were tested from `postgres` | Refused |
| `pg_temp` at the start of `search_path` was skipped, so temporary tables were permanent | No case had it | Refused |
| ALTER TYPE could change the meaning of an index's condition that has `IN` | Such conditions were only compared as text, at seeds that we do not run | Refused between kinds of type |

## Between tenants

| Bug | Why our tests missed it | Fix | Test |
|---|---|---|---|
| **A database stayed locked for ever** if the client's node died during a long write | A simulated statement took no time, and no real test combined a slow one with a fault | [The deadline travels](deadlines-travel.md) | `a_writer_loses_its_clients_node` and its siblings |
| A jump of the clock gave a waiting transaction 57014. This was in the fix above | Seed 233 of `storm` found it | Time limits are counted in steps | `a_clock_jumps_past_a_deadline` |
| **Endless statements took the threads that recovery needs** | We tried one runaway query, and counted only those that name a database | [Threads for tenants](sharing-a-node.md) | `chaos --hostile` |
| Replies that were never read held gigabytes | Limits were for one session, and tried with one | One pool, shared by tenant | `large_requests_and_unread_results_are_bounded_and_leave_room_for_others` |
| A slow write kept a snapshot from freeing memory, which stopped every writer | No test had both | A snapshot takes no lock | `a_snapshot_passes_a_slow_write` |
| A slow part held the other parts' locks, those of a payee or of the roles. A slow report across databases held them all | Every part of every test was brief | Slow parts go first, and slow reads run on a snapshot | `a_slow_part_holds_no_other_lock`, `a_slow_report_holds_no_lock` |

## In the limits, by attacking them

A read-only login was enough for all but the idle limit. [The entry](attacking-the-limits.md) has the figures. The tests are in `front/tests/front`.

| Bug | Why our tests missed it | Fix | Test |
|---|---|---|---|
| **`COPY TO` with a long text for NULL killed the node** | Results are counted before they are formatted, and no test made a format much longer than its rows | That text has 64 bytes at most | `replies_that_the_session_makes_are_not_much_longer_than_their_request` |
| **A pipeline of Binds, or one query of `current_setting`, froze a serving thread** | Turns were counted in statements, and hostile statements were aimed at the engine | A merchant's turns are also timed | `a_long_pipeline_of_cheap_messages_gives_way_and_can_be_terminated` |
| One session kept gigabytes in portals, savepoints, replaced settings and deallocated statements | We added up what a session could still name | They carry a weight for as long as they live | `whatever_a_session_keeps_is_counted` |
| Replies of under 64 KiB each were never refused | Each was insisted on, and asking again for what one already holds always succeeded | An overdraft is remembered | The same |
| **`SET search_path` showed another merchant's limits, and lent its timeout** | The tests of isolation tried statements, and SHOW reaches no database | Only a database that the role may read counts | `a_search_path_neither_shows_nor_lends_the_limits_of_anothers_database` |
| Qualified names escaped a database's limit on idling | Every test connected to the database | The strictest database that was used counts | `a_databases_limit_on_idling_binds_whoever_has_used_it` |
| Describing a statement had no timeout and ignored a cancel | Descriptions were always quick | It takes the session's cancel | `a_description_is_timed_out_like_a_statement` |

A second review found these. [The entry](one-line-for-each-tenant.md) has the figures, and each test is a scene of `chaos --hostile`.

| Bug | Why our tests missed it | Fix | Test |
|---|---|---|---|
| **A role with thousands of sessions stalled a node, and a takeover** | Each session waited after its work, and a hang-up ended the wait. Our hostile tenants had 70 connections | One line for each tenant, before the work | `half-closed`, `crowd` |
| **Old versions, unsettled versions, old schemas and idle sessions each took gigabytes** | Memory was counted where it was used, and the test looked only at the total | Whoever keeps it pays, and the ledger is compared with the process | `versions`, `backlog`, `schemas`, `crowd` |
| Two thirds of an honest pool's logins were closed | Our clients log in 32 at a time | Logins may wait in empty seats | `platform` |
| An idle transaction kept its share of memory from everyone | Hostile tenants hang up within 30 s | It is taken back | `idler` |
| One role kept others from `pg_stat_activity` | All roles shared four turns | Each has its own | `listing` |
| Passwords inside DO, EXPLAIN or a typo were shown | We hid what the scanner recognised | The word hides the statement | `a_password_is_not_shown_wherever_it_stands` |

## In flow control

None of these lost or changed an answer. The stories are in `sim/src/stories/staging.rs`.

| Bug | Why our tests missed it | Fix |
|---|---|---|
| A large payment on a narrow link, or any payment to a database under load, was refused at every try | Loads and payments never shared a database, and a refusal is always a right answer | [Prepares wait under their lock](round-the-log.md#prepares-wait-under-their-lock) |
| Loading 20 merchants through 200 KB/s stored 260 KB in a minute, and never ended. Uploads that compressed to under 64 KiB counted as small, so each was repeated as soon as a heartbeat overtook it | The benchmarks narrow the link only after loading, and the simulator's rows hardly compress | Uploads of pages are transfers from 8 KiB. The load takes 23 s on a busy machine: `merchants_are_loaded_through_a_narrow_link` |
| A window of uploads that shared a narrow link were all given up after 31 s, nearly done, again and again | Simulated links were 1 MB/s or more | A transfer's attempt gets ten minutes. Repeats never waited for it anyway |
| Loaders on a crowded link were told 40003, because their patience was fixed by an assumed rate and by what was queued when they began | The simulator's loaders accept any number of unknown outcomes | It follows the bucket's latency, and the uploads that join later |
| With enough connections, a node that was short of processors did nothing but refuse | We had offered only twice the limit, to nodes that could refuse every connection with time to spare | [Refusals keep to a budget](overload.md#refusing-became-all-that-a-node-did) |
| A full window gave every turn to the most urgent class, and the others had only their reserves | The scheduler had no tests of its own | Classes keep their places while none can go. `bucket/tests/scheduler.rs` |
| A successor never looked for the uploads of a database that fits in its manifest. Those of a rewound transaction stayed until a later write | No story counted what was left in the bucket | Replaying a staged entry starts a sweep, and a snapshot of a quiet shard retires every later upload |
| A role with only SELECT on a database could hold its lock, by reading it slowly in a transaction that wrote elsewhere | The tests of slow readers only read | Such a part [gives way](sharing-a-node.md#locks) to anyone who waits |
| After one 3 s stall, a lost transfer of 6 MB was waited for 145-210 s, and an outage of seconds under large writers cost a minute | No story followed a stall with a loss | [No measurement lengthens a wait past 5 s](two-windows.md). The stories are in `gray.rs` |
| A write that was canceled while it waited for the bucket still counted against its database's turn | The queue's test never left it early | A waiter refunds its bytes when it is dropped |

## Where a cancellation lands

Each was first put to PostgreSQL 15. The tests are in `front/tests/front/cancels.rs`.

| Bug | Why our tests missed it | Fix |
|---|---|---|
| **A cancel request during COPY was ignored, and the rows committed.** So was `statement_timeout` | We cancelled only calls to the backend. A session that waited for rows counted as idle | The COPY fails at its next message, as in PostgreSQL |
| A cancel request that came too late for one commit was forgotten, and the later transactions of the same query committed | The test of a late cancel had nothing behind it | It holds until the request ends. A timeout still ends with the call that it timed |
| A cancellation while a long text was scanned dropped its BEGIN and left the session idle, so a write behind it committed alone. So did one on a Close before BEGIN, or one that was reported on a statement before BEGIN | The test of BEGIN had only short text, and the model let a fault on BEGIN leave no block | The rule for 40001 now holds for every error that is not a statement's own: a request that opens a block leaves a failed one. PostgreSQL does stay idle if it is cancelled while it parses `BEGIN; ...`. We answer as it does a moment later, which is safe |
| After a timeout in `BEGIN; ...; SAVEPOINT s; ...; COMMIT`, ROLLBACK TO got 3B001 | A cancelled call has no answers, so the error went to the first statement, and the model allows 57014 anywhere | The statements before the newest savepoint run again, within a time limit. Never sending such a transaction whole would have cost every savepoint a round trip |
| COPY took repeated options, options that its format ignores, and a NULL text that holds the delimiter | We compared only valid options with PostgreSQL | They get PostgreSQL's errors. `conversations.txt` has 26 |

## Tests that were wrong

| Test | What happened | Replacement |
|---|---|---|
| `a_coordinator_killed_before_its_decision_leaves_payments_absent`, once, at `ba52c81` | Its set-up asked who owned the busiest database three seconds after a node rejoined. That is just when databases are handed back to it, and in mid-handover nobody owns one | It asks again for up to two seconds. Its faults, workload and checks are the same |
| `a_coordinator_killed_after_its_decision_leaves_payments_whole` and its twin, in 3 and 6 of 30 runs at `34e8c1e` | They left it to the workload to have a suitable payment in flight at a kill, and sometimes it had none | They send payments of their own, watch the bucket for the prepares and the record, and demand the outcome of each: [tests-that-passed-by-luck.md](tests-that-passed-by-luck.md) |
| `every_acknowledged_row_of_a_load_outlives_its_nodes_and_their_caches`: "loader 0 never got through" | It killed nodes after any twelve commits. On that link a loader of two databases commits a quarter as often as the others, and the first twelve come as soon as its first | Every loader must commit before each of the three kills. That took 5 to 18 s in nine rounds, on a busy machine |
| `a_few_sick_keys_do_not_stop_the_others` | It had no heartbeat, which no node lacks, so nothing showed that the keys were sick and not the bucket. Its first replacement beat twenty times a second | It beats every 4 s, as a node does. On an otherwise idle node, 100 hung keys do stall their class until the next beat |
| `a_successor_collects_what_it_replayed`, in every seed | It took 100 kB to fit in a manifest, which held until manifests were made small | It sets the old size |
| `a_participant_cannot_read_a_term` caught its deliberate mistake in 4 seeds of 100 | It needed a placement that 1 seed in 12 had, and otherwise went astray | It chooses its databases from twelve |
| Five others, found by running the tests over and over on crowded cores | Each took a placement, a speed or a random draw for granted | Listed in the same entry |

## After the flow control

[flow-control.md](flow-control.md#what-we-got-wrong) and [round-the-log.md](round-the-log.md#a-prepare-cannot-wait-long) have the stalls. None gave a wrong answer. The independent check found one more:

| Bug | Why our tests missed it |
|---|---|
| A query such as `UPDATE ...; BEGIN; COPY ...` whose first statement got 40001 left no failed block, so queries that were sent behind it ran by themselves. PostgreSQL does the same after an error, but we had promised otherwise | The session model allows either state, and conversations have no COPY. Only the audit checks this |

## In the decision log's return

None gave a wrong answer. [one-decision-log.md](one-decision-log.md#two-mends) has two stalls that an outside attack found, and six that came from failing any one node for any length of time.
The earlier stories missed those because each harmed a chosen node for exactly 3 s.

## Names that are used again

[a-grant-is-for-one-database.md](a-grant-is-for-one-database.md) has the fix. An outside review found the first, and looking for its siblings the rest.

| Bug | Why our tests missed it |
|---|---|
| A removed merchant's long request, or the replay of its open transaction, read and wrote the next database of the same name | The test of a reused name sent only new requests, after a new login had refreshed the node's roles |
| A REVOKE did not reach a request that had begun, however many transactions it held | Every test changed rights between requests |
| Until its node heard of the change, a dropped role could list and stop the sessions of a new role with its name on other nodes | Grants were tied to the role's identity and tested. Sessions were matched by name |

## In what is listed, and in `verify`

None of these lost or changed stored data. The first three are tested at the end of `front/tests/front/roles.rs`. Each test fails with its fix taken out.

| Bug | Why our tests missed it | Fix |
|---|---|---|
| **`pg_database` listed a dropped database, or a name that never existed,** when the search path led to it and the query asked for it by name | The session did not look up the database that the statement would run on, because the statement used to fail if it was missing. Later such statements got an empty stand-in. No test of listings set a search path | The engine leaves out a stand-in, as it already did in `pg_namespace` and `information_schema.schemata` |
| `WHERE datname = current_database()` found no row when the search path led elsewhere | The same: the session looked up the search path's database | It looks up the connection's |
| `current_schemas` listed later entries of the search path that did not exist | Only the first entry was ever missing in a test | The session looks them up inside the transaction. One that the role may not read counts as missing |
| `pg_cluster.databases`, `status` and the `databases` metric counted dropped databases, and names that only `DROP DATABASE IF EXISTS` had touched | They listed open shards, and in their test every shard held a database | Empty shards are left out: `status_and_the_views_agree_on_who_owns_what_and_only_the_administrator_sees_them` |
| **`verify` called a sound bucket damaged** if a database's first transaction was large, and its node died between the upload and the log entry | `verify` took any page object as proof of a commit, which was true until large transactions uploaded their pages first. The tests that kill loaders create their databases beforehand | Pages that are uploaded before the database's creation has settled have keys that end in `.first`, and prove nothing: `it_passes_the_pages_of_a_first_transaction_that_never_reached_the_log` |

For `verify` there were two simpler fixes. Ignoring page objects, or all those that a transaction uploaded, would also have hidden the loss of a
loaded database's snapshot, which may name no other objects. One such loss is still hidden: that of a database whose only page objects
are from its first transaction. So `verify` prints the names for which it finds only those.

## Gray failures

[judged-by-its-work.md](judged-by-its-work.md) has the rule that replaced the code at fault. Our storms missed them because their faults were total and brief, and their nodes started in step.

| Bug | Fix | Story |
|---|---|---|
| **A node with 3.5 s added to its bucket requests refused all work, and kept its lease** for as long as that lasted. From about 0.5 s, its payments alone failed | Peers replace it | `one_nodes_bucket_has_any_latency` |
| **A node whose page uploads failed kept its databases,** and the first large write stopped each of them | The same | `one_nodes_uploads_fail` |
| **After a split, the larger side kept sending to a node of the smaller.** It had seen that node's heartbeat before its cordon, and the route never expired | The cordon is in the heartbeat, and a route to a silent node is forgotten | `nine_nodes_split_five_to_four` |
| With round trips of 1.1 to 3 s to its peers, a node was not cut off, and no payment through it committed | Slow links are judged like a slow bucket | `one_nodes_links_have_any_latency` |
| A node at 400 ms was content with itself as sequencer. Its peers sealed each of its terms, and it opened the next | The sequencer of a sealed term is passed over | None. It was one seed of 1,000 in `storm_of_lasting_faults`, and `one_nodes_bucket_is_a_little_slow` passes without the fix |
| When a squeezed link came back, three nodes lost their leases. Each had timed a request before the recovery, and its peer after | A peer must do better twice, 4 s apart | `the_bucket_recovers_for_everyone` |
| On a bucket that was slow for all, no write was let in while any log position was over a second old, which was always | A few are always let in | `every_nodes_bucket_is_slow` |
| A node that came back from a pause or a cut stalled others a second time, for up to 1.25 s | [Four rules](bystanders.md) | `the_stall_is_short_whichever_node_fails` |
| With a cache of 1 MB, the allowance for reading ahead was less than the least that is worth a request. A cold write of 512 kB fetched its pages one at a time, for over 10 s | The allowance is at least one neighbourhood | `storm_on_a_finite_bucket`, in 1 seed of 240 |
| On a link too narrow for any upload to be prompt, lost uploads were repeated one at a time, 5 to 20 s apart, though later ones were ending | A transfer that a later one of its size has outrun is lost | `storm_on_a_finite_bucket`, in 2 seeds of 2,100 |
| When all nodes restarted, one that was half a second late in joining was passed over as recovery owner. Two nodes then read the same log, on a link that had room for one | It is passed over only when its link is given up | `storm_on_a_finite_bucket`, in 2 seeds of 3,000 |
| **A node that lost the bucket for 3 s stayed stuck for 30.** Quick failures taught it that the bucket takes no connections, lost requests held its reserves, and only an answer could lift that limit | It lifts a second after the last refusal | `the_sequencer_is_cut_from_the_bucket`, in 11 seeds of 16 |
| On a bucket with many quick errors and slow requests, payments missed their votes for 20 s. The errors were taken for a want of connections, which stopped all hedges | Writes are hedged regardless | `storm_of_large_transactions`, in 4 seeds of 1,600, and other storms |
| Writers went on fetching for 10 s after their database had been handed over | A fetch is refused once the shard has left | `storm_on_a_finite_bucket` |
| A run that was held up before its first statement began was bound only by the sum of its statements' timeouts, and kept its lock meanwhile | That time counts against the first | `a_deadline_outlives_its_node` |

## Volatile calls

[volatile-calls.md](volatile-calls.md) has the class and its rule. Our tests missed them all for one reason: the generator of queries made only determined answers, so it had no volatile call.

| Bug | Fix |
|---|---|
| A subquery's `nextval` or `gen_random_uuid` ran again for each row that it was joined to, so the legs of a payment were stored with different ids. Likewise in `UPDATE ... FROM`, and for views and functions in `FROM` | A volatile entry of a join is materialized, and a lateral one fixes the join's order |
| `(SELECT nextval(...))` in `ON CONFLICT` or `RETURNING` ran for each row | Its first value is kept for the statement |
| `WHERE id = nextval(...)` and `= ANY (ARRAY[random()])` were evaluated once; `WHERE random() < 0.5` over a join, once for each outer row | A volatile condition is hidden from the planner and tested last |
| A subquery that sorted by a volatile output, and `DISTINCT` or `EXCEPT ALL` over one, compared one value and returned another | Volatile queries are never merged into their parents |
| As values, `ok AND nextval(...) > 0` and `BETWEEN` evaluated both sides; `IN (nextval(...), ...)` stopped early; `SET b = nextval(...), a = nextval(...)` drew in the order written | They follow PostgreSQL's order |
| `sum(6 / n) FILTER (WHERE n <> 0) OVER ()` evaluated the rows that it filters out | The filter guards the arguments |
| Two equal aggregates over a volatile call shared their values; a volatile key of a window or an aggregate was evaluated twice | Refused with 0A000 |
| Not of this class: `SELECT f FROM a LEFT JOIN b USING (f) GROUP BY a.f` got 42803 if `a.f` had to be cast | A column of `USING` is grouped if those that it is computed from are |
| A volatile subquery that a recursive term joins was made once, so every round stored the same id. Found by hand afterwards, in 92 further shapes | Refused with 0A000 |
| An uncorrelated volatile subquery beside grouping sets drew once for each set, so a total disagreed with its parts | Refused with 0A000 |
| Not of this class: a new overload changed which function a stored default or view called | Refused with 0A000 |

## Cancellations, again

The audit found the first two, and a comparison with PostgreSQL the third. Their tests are in `crates/front/tests/front/cancels.rs`.

| Bug | Fix |
|---|---|
| A cancel request that came too late for a block's last statement failed its COMMIT, and left the block open | It passes over the end of a block |
| A whole transaction that timed out beside a savepoint ran again, and could hear of a conflict | It hears of its timeout |
| A cancelled `INSERT; BEGIN; ...; COMMIT; BEGIN` left the session idle, so the next query committed alone | A cancellation leaves a failed block if a BEGIN was among the statements sent together |
| Wide payments among equally busy databases jammed, and were refused their locks with no fault | [The order may change under a transaction](lock-order.md#wide-payments-among-equals-jammed) |

## An attack on the new core

[attacking-the-core.md](attacking-the-core.md) has what was tried, and what held.

| Bug | Fix | Story or test |
|---|---|---|
| **An index of a large database, built and then rolled back to a savepoint, made the database unreadable after the next restart,** or ended the node. COMMIT repeats undone steps and then starts over. The repeat spilled, so the commit's delta described pages that had changed since. It was in the tree for under an hour | A transaction that has undone steps does not spill, and a run that goes back behind a spill panics | `a_build_that_was_rolled_back_to_a_savepoint_leaves_nothing` |
| **A node that nobody could dial kept its databases for ever,** and only its own clients could use them. A firewall or a wrong `--advertise` does that. Its own calls were answered, so it saw nothing wrong, and every cut in our tests stopped those too | The answer to a ping says whether the peer can call back. If not, the link counts as slow, and is judged as such | `nobody_can_dial_an_owner` |
| **A node whose links took 1.25 to 2.5 s each way kept taking its databases back.** It gave them up as cut off, and its next incarnation took a new connection's greeting for the end of the cut. That repeated every 5 s, and nobody could reach those databases | It stays cordoned until most peers answer its pings | `one_nodes_links_carry_only_greetings` |
| **A payment that wrote over 64 KB on a node with 300 to 400 ms to the bucket never committed.** The node was too prompt to be replaced, and its upload and its log write together missed every vote deadline | What counts as a prompt upload allows for latency, so such a prepare uploads before it is appended | `a_large_payment_reaches_a_node_that_is_a_little_slow` |
| For a few instructions, another thread could see an entry durable before its base. Two joint snapshots in that gap could have disagreed on the order of two writes. Found by reading, and never seen in a run | An entry shares the last handle that fits, and not the first | `an_entry_is_never_marked_durable_before_its_base` |
| On a bucket that was erratic for everyone, lucky nodes replaced healthy ones | [A judge must be well, and better throughout](judged-by-its-work.md#a-bucket-that-is-erratic-for-everyone) |

## Restarting over real data

[restarting-over-real-data.md](restarting-over-real-data.md) has the runs.

| Bug | Fix | Story or test |
|---|---|---|
| The busiest database stayed closed for over a minute, when megabytes of its log lay behind a slow server | Chunks are read in pieces | `scale restart` |
| Reads crowded the log out of a bucket's connections, and writers were refused | The limit is learnt | `a_crowd_leaves_the_log_some_of_a_buckets_few_connections` |
| The prefetcher ran at full speed while clients were stuck behind one server | It pauses while any request is late | `nothing_is_fetched_ahead_while_a_request_is_stuck` |
| **After a mass restart, a slow sixth of the keys keeps the load from catching up, and databases are out for minutes** | **Mended in part:** prefetches and snapshots had filled that sixth. [It still fails in half of the runs](where-a-restart-waits.md#left) | `scale restart --rounds slow` |
| In a large database, a miss on a rationed link still fetched its whole frame | The index has each page's length | `that_holds_in_a_large_database_and_for_the_pages_that_a_snapshot_needs` |
| Nodes kept a full bucket's connections idle, while the busiest queued for seconds | The limit follows the queue | `a_node_gives_connections_up_unless_its_requests_queue` |
| A restarted node exited if its predecessor still held a port | It waits up to 5 s | `a_node_waits_for_the_ports_that_its_predecessor_still_holds` |
| **A saturated bucket server is flooded with connections by 200 nodes** | **Not mended** | None |
| A payment that was rewound behind an upload was refused with "a node lost its lease" | It is run again. The audit found it behind a finite bucket, and has not been run there since |

## The last sweeps

| Bug | Fix | Story or test |
|---|---|---|
| **A node that was cut from its peers, and could not list their heartbeats, kept its databases for ever** (`storm_of_lasting_faults`, seed 2762) | It gives them up, as one that can list them does | `an_isolated_owner_cannot_list_its_peers` |
| After retries, a node waited five times as long before it asked about a late decision, and bystanders stalled for 1.5 s (seed 13) | It asks as promptly as before them | `the_stall_is_short_whichever_node_fails` |
| A request to an owner that was cut from the bucket waited 10 s for its answer, where `chaos` allows 5. We had raised the limit so that a slow bucket is served slowly, and CI judges only the promises | A wait also ends once no write has been answered for 4.25 s. In an outage of the whole bucket, writes in flight therefore get 40003 sooner | `a_write_to_an_owner_that_is_cut_from_the_bucket_is_soon_answered` |
| `chaos --hostile 4`, at its default rate, never ended its last attack. Its bucket started without a link, so loopback's buffers took 700 KB of each upload, and went on delivering those that had been given up. They were 142 of 165 connections. We blamed the test, though a node does not reset a connection that it abandons | **Not fixed.** Its bucket now starts with a link, as those of `scale` do, and [the attack still does not end](the-audit-after-the-new-protocol.md#on-b8d9597-with-the-past) | `chaos --hostile 1 --attacks backlog` |
| A new node sent its one batch eight times over a crowded link, since the bucket seemed silent, and another node's database waited 2 s (`storm_on_a_finite_bucket`, seed 1399) | An upload's probes take no more than 64 kB/s. **That cures this seed's cause, and no more is shown:** in 640 seeds each, two waits passed a second without it, and one with a first version of it. Sparing bulk uploads their copies on a congested link gave two, and both changes together failed seed 1609 | `a_lone_slow_batch_is_not_copied_at_every_round_trip` |
| A statement whose time ran out while its database was being taken over got 57014, which means "do not retry" (`storm`, seed 31914, on a clock that ran 15 times too fast) | After a second of that it gets 40001. So does one that is cancelled then | `a_takeover_outlasts_a_time_limit` |
| A node whose clock jumped during a request took that for a stall of 235 s. After it was replaced, it waited half as long for one lost trial, and stayed cordoned meanwhile (`storm_of_audits`, seed 1099) | The wait for a trial has the usual bound | That seed only |
| **A dead node's databases stayed out while another dead node's log could not be read,** if one of its objects shared that log's key prefix (`one_log_hangs_and_another_node_dies`, seed 56, and about one seed in 60). The request waited behind a hundred that hung. Their repeats counted as tries of the prefix, so none was let past the full window | Repeats do not count, and a slow prefix's folders take turns. Our first fix, the turns alone, changed nothing | `a_folder_that_never_answers_does_not_shut_out_its_prefix`, which needs both |
| A test of `verify` now and then damaged a leftover probe in place of a truncation point, and panicked because that was empty. The test was wrong | It leaves probes out, as `verify` does | `it_passes_a_crashed_cluster_and_names_whatever_is_damaged_or_lost` |
| `verify` passed without a dropped database's newest manifest, in 18 of 96 runs side by side. The log still held its changes, so nothing was lost. The test was wrong: it took an earlier manifest for the load's, and so never waited for the DROP's | Each wait is for that change's own snapshot. None of 96 runs failed | `verify_names_any_lost_object_that_only_the_past_needs` |
| A payment got 40001, "the bucket is not answering in time", from a bucket with no latency: once in the suite, and in 2 of 24 runs side by side. Probably a busy machine held a log up past the vote deadline | **Not fixed,** and that cause is not shown. Nothing had committed | `a_role_that_may_only_read_a_database_cannot_keep_its_writers_waiting` |
| COMMIT reported damage after `DROP TYPE ... CASCADE` had removed a constraint with a deferred check | That check is dropped with it | `dependencies.sql` |

## Restoring, and fewer refusals

These were found by reading, or by [PostgreSQL's regression scripts](fewer-refusals.md).

| Bug | Fix |
|---|---|
| **A `COPY` did not see temporary tables, and filled a lasting table of the same name** | It sees them, as any statement does |
| A `COPY` checked foreign keys after each megabyte, so a row could not refer to a much later one | They are due after the last piece |
| `gen_random_bytes` drew from a seed of 64 bits, which can be searched | A key of 256 bits |
| Changing a column's type lost the comment on its foreign key | It is kept |
| `has_column_privilege` answered for columns that do not exist | It looks the column up |
| A window's `RANGE` over dates that left out the current row differed for `infinity`. It was in the tree for under an hour | Such a frame is refused |

## Copies and backups

| Bug | Fix |
|---|---|
| A backup that a rival had overtaken reported a missing manifest, as if the bucket were damaged | It looks for a later record first. `a_backup_is_overtaken` |
| **A copy could lose the pages that it shares.** Its pin was vouched for by an image that stood on an expired snapshot, after an expiry had listed the pins and before it looked for live images. Found by reading | An expiry starts again if its shard has vouched for a pin meanwhile. `a_lent_image_goes_while_pins_are_listed` |
| **`CREATE DATABASE shop TEMPLATE shop` told of a DROP that had not committed.** Its 3D000 left as a refusal, which needs no proof. Found by reading | It waits for the proof. `a_name_is_copied_from_itself_during_its_drop`, of which 60 seeds in 60 failed before |
| Two ways for a pin to stay for ever | See [copies and backups](copies-and-backups.md#what-went-wrong) |

## Memory outside the ledger

| Bug | Fix |
|---|---|
| `chaos --hostile 4 --seed 308 --attacks --node-threads 3`: a node held 454 to 502 MiB beyond its ledger, of 384 allowed | One bound on what all workers keep (`workers_keep_no_more_in_all_however_many_there_are`), which the ledger counts as `plans`. Threads give back their empty pages sooner |

We blamed each thread's plans, and that was mostly wrong. With no bound they came to 55 to 85 MiB on a node, nearly all of it there before the attack. A sampled heap profile found
some 150 to 200 MiB that were resident and not live, so the larger part is the allocator's. Its 4 MiB pages for blocks of 64 to 512 KiB are a suspect that we have not tried.

Each row is one measured run of that command, with a debug build on eight shared cores, at a load average of 40 to 70. The peak is a spike, so runs differ by tens of MiB.

| Build | Threads | MiB beyond the ledger | Slowdown, with a bar of 1.5 |
|---|---:|---:|---:|
| Before | 3 | **495** | 1.26 |
| The bound alone | 3 | 383 | 1.28 |
| And two settings of the allocator | 8 | **417** | **1.89** |
| And pages given back after a long run, and fewer recent blocks kept (which we left out) | 8 | 382 | 1.20 |
| As committed | 3 | 270, or 344 if `plans` were not counted | **1.69** |
| As committed | 8 | 300, or 358 | **1.63** |

A compiler was running beside the three runs that missed the bar for slowdown, and beside none of the others. That is the likely cause, but no run on a quiet machine has shown it.
