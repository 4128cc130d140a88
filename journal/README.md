# Journal

One entry for each decision, bug or check: the problem, what we tried and measured, and what we got wrong. [CONTRIBUTING.md](../CONTRIBUTING.md#write-in-the-journal) says how to add one.
A bug counts as open while any part of it is, and a decision as current while most of it stands.

Entries keep the words of their day. The code has since taken the ones that database engineers already use:

| In older entries | Now |
|---|---|
| estate; winding up; executor | sealed log; log recovery; recovery owner |
| keeper; roll-up; floor; last floor | compactor; segment; truncation point; final truncation point |
| verdict; follows | decision; depends on |
| walk, force | in-doubt resolution |
| inquiry | decision query |
| stand aside; strike off | cordon; remove |
| `Life` | incarnation |
| errand | single-flight task |
| teller, news | decision broadcast |
| copy, twin; insist | hedged request; retry |
| door; detour | admission queue; relay |
| goes round the log | bypasses the log |

<!-- journal/index writes the rest of this file. -->

## Decisions

| Area | Entry | Status |
|---|---|---|
| committing | [Two stored objects hold each batch before its commits are acknowledged](a-copy-of-each-batch.md) | current |
| committing | [A batch reserves its sequence values at once, and each statement has its own timeout](batches-and-timeouts.md) | current |
| committing | [A position carries the batches that are still in flight](carrying-batches.md) | current |
| committing | [A transaction across databases that was refused for 60 s](cold-parts.md) | current |
| committing | [A read is confirmed by finding no fence](confirming-reads-by-get.md) | current |
| committing | [Releasing a lock at the prepare, not at the verdict](early-release.md) | current |
| committing | [Payments wait longer while machines stall, and a new term ends a wave of aborts](holding-on-starved-machines.md) | current |
| committing | [Leased reads, and a takeover that waits only for those who used them](leased-reads.md) | current |
| committing | [The owner says how busy a shard is, and everyone locks in that order](lock-order.md) | current |
| committing | [One decision log, in place of chained records](one-decision-log.md) | current |
| committing | [A log that acknowledges out of order, and reads that do not wait for the tip](out-of-order-log.md) | current |
| committing | [Fewer PUTs for thin logs, and more for the sequencer](paying-for-the-right-puts.md) | current |
| committing | [Answers need a proof, and `pg_database` joins the order](proven-answers.md) | current |
| committing | [A prepare leaves a thin log early, and a log spaces out behind a slow PUT](sending-prepares-early.md) | current |
| committing | [A shared database is read where the client is, and checked where the write is](shared-databases.md) | current |
| committing | [Payments share their first lock, and make two hops fewer](sharing-a-first-lock.md) | current |
| committing | [A joint snapshot asks the sequencer, and takes no lock](snapshots-without-locks.md) | current |
| committing | [Splitting the node into parts](splitting-the-node.md) | current |
| committing | [All brief waiters pass after a first lock, and what would lift its ceiling](the-ceiling-of-first-locks.md) | current |
| committing | [An interactive payment keeps its four waits](three-waits-for-a-payment.md) | current |
| committing | [An answer waits for two things, and shards keep no lists of waiters](tickets.md) | current |
| committing | [A lock that outlives its version runs again](waves-of-aborts.md) | current |
| committing | [What a replay lets SKIP LOCKED skip](what-a-replay-may-skip.md) | current |
| committing | [Deciding a chain of payments at once](chains-of-verdicts.md) | replaced |
| committing | [A verdict that its coordinator has in hand is not forced](forcing-storms.md) | replaced |
| committing | [Transactions that fight over a row take turns, and the owner remembers the fight](turns.md) | replaced |
| ownership | [A million databases, nearly all of them idle](a-million-databases.md) | current |
| ownership | [Moves to cold caches have a budget, and wait for a spell of stalls to pass](a-price-for-every-move.md) | current |
| ownership | [What the core could lose, and what it could not](a-smaller-core.md) | current |
| ownership | [Recovering while the claim is made](cold-takeovers.md) | current |
| ownership | [One lease and one directory for each group of databases](groups.md) | current |
| ownership | [A group goes to a warm taker, and pauses for two round trips](handing-over-to-a-warm-taker.md) | current |
| ownership | [A list compares editions, and claims no idle group](listing-the-fleet.md) | current |
| ownership | [The map places groups by load and lateness, and orders the busiest locks](placing-by-load-and-lateness.md) | current |
| ownership | [Restarting over real data](restarting-over-real-data.md) | current |
| ownership | [The map against hashing: late nodes must come back](the-map-against-hashing.md) | current |
| ownership | [One advisory map names few owners](the-map-of-owners.md) | current |
| ownership | [Where a mass restart waits](where-a-restart-waits.md) | current |
| ownership | [One node winds a dead log up, and a last floor replaces the floor re-check](winding-up-a-log.md) | current |
| ownership | [How many takeovers at once](many-takeovers-at-once.md) | replaced |
| ownership | [A busy database moves only if its node is strained](moving-for-load.md) | replaced |
| ownership | [Data far beyond all caches gets owners for what is used again](owners-for-what-is-used.md) | replaced |
| ownership | [A takeover in one round trip](takeover-in-one-round-trip.md) | replaced |
| failover | [A second for bystanders, with room to spare](bystanders.md) | current |
| failover | [Two nodes that are cut from each other talk through a third](detours.md) | current |
| failover | [Fewer bytes before a takeover, and a way round a slow server](fewer-bytes-before-a-takeover.md) | current |
| failover | [Open transactions follow their databases](following-a-database.md) | current |
| failover | [A node is judged by its work, and by its peers](judged-by-its-work.md) | current |
| failover | [One judge of a node's health](one-judge.md) | current |
| failover | [After a restart of every node, databases are opened before logins are answered](opening-databases-before-logins.md) | current |
| failover | [Ending one failure in three seconds](over-in-three-seconds.md) | current |
| failover | [Reading while the judge waits](reading-while-judging.md) | current |
| failover | [A slow recovery must not make more work](recovering-on-a-weak-bucket.md) | current |
| failover | [Refusals on account of a silent node: neither sooner nor paced](refusing-promptly.md) | current |
| failover | [Restarts with few owners, and two ways of waiting that lost](restarts-with-few-owners.md) | current |
| failover | [The judge's loose ends](the-judges-loose-ends.md) | current |
| bucket | [Bad luck is not congestion](bad-luck-is-not-congestion.md) | current |
| bucket | [Deletes go a hundred keys at a time](deleting-in-small-batches.md) | current |
| bucket | [One scheduler for the bucket, and writers who wait for it](flow-control.md) | current |
| bucket | [Large transactions go round the log](round-the-log.md) | current |
| bucket | [Living with DNS, keys that end, and a bucket that checks the date](the-habits-of-real-buckets.md) | current |
| bucket | [Two windows, and no wait that a measurement can stretch](two-windows.md) | current |
| bucket | [The batch window, log depth and resends](window-depth-and-resends.md) | current |
| bucket | [When to send a bucket request again](resending-overdue-requests.md) | replaced |
| storage | [When the busy rows exceed memory](beyond-memory.md) | current |
| storage | [A small database's dirty pages shrink to their patches](dirty-pages-shrink.md) | current |
| storage | [Hot objects are fetched at once, and the rest slowly](fetching-hot-objects-first.md) | current |
| storage | [First answers first](first-answers-first.md) | current |
| storage | [Images, and connections that belong to no database](images-and-shared-connections.md) | current |
| storage | [Building an index that is larger than memory](large-indexes.md) | current |
| storage | [A load writes each page once, and a batch fetches its pages together](loading-in-key-order.md) | current |
| storage | [Counting memory where it really goes](memory-budget.md) | current |
| storage | [A group's snapshots share a pack, until the horizon has passed it](packs.md) | current |
| storage | [Collecting pages, and testing that it is safe](page-garbage.md) | current |
| storage | [A patch says where a page's cells have gone](patches-that-move-cells.md) | current |
| storage | [A miss reads only its page's sectors, in a batch](reading-single-pages.md) | current |
| storage | [Finding all of a transaction's missing pages in one run](scouting.md) | current |
| storage | [The layout of a snapshot](snapshot-layout.md) | current |
| storage | [Which shard gets a snapshot when memory is short](snapshots-under-pressure.md) | current |
| storage | [Spare root pages, in place of auto-vacuum](spare-root-pages.md) | current |
| storage | [A quiet node gets its idle databases ready](waking-idle-databases.md) | current |
| storage | [Snapshots use Zstandard, and successors keep large databases on disk](what-a-transaction-uploads.md) | current |
| storage | [A wide table with a random key is a heap](wide-tables-are-heaps.md) | current |
| history | [Checking the past, and asking the whole fleet](checking-the-past.md) | current |
| history | [Copies that share pages, and backups of one moment](copies-and-backups.md) | current |
| history | [Reading the past: timestamps, retention, copies and backups](reading-the-past.md) | current |
| history | [The change feed is read from history](the-change-feed.md) | current |
| sql | [A concurrent index catches up though it has left the caches](an-index-beyond-the-caches.md) | current |
| sql | [Clauses that were ignored, and checks that PostgreSQL makes](checks-that-postgres-makes.md) | current |
| sql | [EXPLAIN ANALYZE counts each step's rows with a function](counting-each-scans-rows.md) | current |
| sql | [Definitions, catalogs and names, held to PostgreSQL's](definitions-and-names.md) | current |
| sql | [Which refusals to remove first](fewer-refusals.md) | current |
| sql | [Fleet tables](fleet-tables.md) | current |
| sql | [A foreign key to another database is two ordinary ones](foreign-keys-to-other-databases.md) | current |
| sql | [Functions that nobody marked, in reports](functions-that-nobody-marked.md) | current |
| sql | [Holding our answers to a real PostgreSQL's](holding-answers-to-postgres.md) | current |
| sql | [Joins in a form that SQLite can index](joins-that-sqlite-can-index.md) | current |
| sql | [Enums, domains, functions and temporary tables, made of what was there](made-of-what-was-there.md) | current |
| sql | [Partitioned tables](partitioned-tables.md) | current |
| sql | [Planning without statistics](planning-without-statistics.md) | current |
| sql | [Plans and connections belong to a schema, and each thread has its own](plans-by-schema.md) | current |
| sql | [Procedures pause, and their session does the rest](procedures.md) | current |
| sql | [Reports of shapes that we had not tried](reports-of-other-shapes.md) | current |
| sql | [Reports that were quadratic](reports-that-were-quadratic.md) | current |
| sql | [A row is a value that carries its own fields](rows-as-values.md) | current |
| sql | [The client's node scans, and only the owner parses](scanning-without-parsing.md) | current |
| sql | [Real schemas, and catalogs that tools can read](schemas-and-catalogs.md) | current |
| sql | [`nextval` and `setval` are never rolled back](sequences-outside-transactions.md) | current |
| sql | [A concurrent index is sorted and checked on snapshots](sorting-an-index-on-a-snapshot.md) | current |
| sql | [Splitting the `sql` crate](splitting-the-sql-crate.md) | current |
| sql | [A statement carries the types that it was given, and the owner checks them](statements-keep-their-types.md) | current |
| sql | [A statement reads other databases by bringing their rows as arguments](statements-over-several-databases.md) | current |
| sql | [Statistics that gather themselves, and 75 reports](statistics-that-gather-themselves.md) | current |
| sql | [How a value is held in SQLite](storage-cells.md) | current |
| sql | [Stored code asks its session](stored-code-asks-its-session.md) | current |
| sql | [Stored code](stored-code.md) | current |
| sql | [How often a volatile call is evaluated](volatile-calls.md) | current |
| sql | [SQLite scans, joins, sorts and compares, and everything else calls back](what-sqlite-is-trusted-with.md) | current |
| sql | [SQLite finds the rows, and we change them](writes-one-row-at-a-time.md) | current |
| sql | [An index is built in short transactions, and SQLite's triggers watch its table](indexes-in-short-transactions.md) | replaced |
| sessions | [A session never reads a message twice after a commit, and is held to a model](a-model-of-a-session.md) | current |
| sessions | [Advisory locks](advisory-locks.md) | current |
| sessions | [The deadline travels with the work, and cancelling follows the calls](deadlines-travel.md) | current |
| sessions | [Dumping and restoring a table in slices](dumping-in-slices.md) | current |
| sessions | [Round trips that savepoints and sequences did not need](needless-round-trips.md) | current |
| sessions | [Notifications are kept in memory, and listeners fetch them](notifications.md) | current |
| sessions | [One deadline for a request, and one check for a link](one-deadline.md) | current |
| sessions | [Provisional answers, which an ending vouches for](provisional-answers.md) | current |
| sessions | [An answer that has not been sent is revised, and precedence is gone](revising-answers.md) | current |
| sessions | [Row locks that decide only who waits](row-locks.md) | current |
| sessions | [Savepoints at the owner](savepoints-at-the-owner.md) | current |
| sessions | [Sessions run ahead, and go back on an error](sessions-run-ahead.md) | current |
| sessions | [A query gives its rows a window at a time](streaming-results.md) | current |
| sessions | [Facts between a session and an owner have types](typed-facts-between-a-session-and-an-owner.md) | current |
| sessions | [A bounded life for every request](overdue-requests.md) | replaced |
| security | [A grant is for a database, not for its name](a-grant-is-for-one-database.md) | current |
| security | [An account for every statement](an-account-for-every-statement.md) | current |
| security | [Attacking the limits](attacking-the-limits.md) | current |
| security | [One line for each tenant, and memory charged to whoever keeps it](one-line-for-each-tenant.md) | current |
| security | [Rights inside a database](rights-inside-a-database.md) | current |
| security | [Rights outlast an outage of the roles](rights-outlast-an-outage.md) | current |
| security | [Roles are rows, cached under one generation](roles-in-a-database.md) | current |
| security | [Sharing a node among tenants](sharing-a-node.md) | current |
| security | [The front door: strangers, dismissed roles and stored limits](the-front-door.md) | current |
| security | [TLS between nodes, with one raw key in the bucket](tls-between-nodes.md) | current |
| operations | [A standby gets windows of deltas, and its own nodes apply them](a-standby.md) | current |
| operations | [A shipper that is behind asks for long windows, in slices](drilling-a-standby.md) | current |
| operations | [A standby's promotion retires its primary, and a drill's never can](fencing-a-primary.md) | current |
| operations | [Importing from PostgreSQL](importing-from-postgres.md) | current |
| operations | [Migrating 40,000 databases, with a ledger in each and no lock](migrating-the-fleet.md) | current |
| operations | [A standby's clients read as of its mark, and their sessions do not know](reading-at-a-standby.md) | current |
| operations | [Tools for being on call](tools-for-being-on-call.md) | current |
| operations | [`verify` and `export` write nothing to the bucket](verify-and-export.md) | current |
| operations | [Watching a cluster, and restarting it in turn](watching-and-restarting.md) | current |
| operations | [Owners tell a session what its statements have spent](why-a-statement-is-slow.md) | current |
| speed | [A node schedules its own tasks, and each database's writes have one lane](a-scheduler-of-our-own.md) | current |
| speed | [Other threads take over from one whose processor is withheld](a-stalled-processor.md) | current |
| speed | [Plain requests go in batches, and their replies to lent sockets](batches-and-lent-sockets.md) | current |
| speed | [Less work round SQLite for each statement](compiled-plans.md) | current |
| speed | [Less work for each value, counted in instructions](counting-the-engines-instructions.md) | current |
| speed | [A payment has no task while it waits for the bucket](counting-votes-as-they-are-read.md) | current |
| speed | [Where a transaction's CPU goes, and what did not save any](cpu-per-transaction.md) | current |
| speed | [The first whole version](first-version.md) | current |
| speed | [Whole transactions wait up to 3 ms to share a write to a peer](gathering-peer-writes.md) | current |
| speed | [Hiding cache misses saved no processor time](hiding-cache-misses.md) | current |
| speed | [A log does not keep the holder of a row lock waiting for company](hurrying-the-log-for-lock-holders.md) | current |
| speed | [Lanes: keeping little while a transaction waits](lanes.md) | current |
| speed | [The writes that queue for one database make one version](merging-queued-writes.md) | current |
| speed | [More cliffs in what ORMs send](more-cliffs-in-what-orms-send.md) | current |
| speed | [Each kind of work is left to one thread, and a busy node works in rounds](one-thread-for-each-kind-of-work.md) | current |
| speed | [Other statements against PostgreSQL, and reads that are always long](other-statements-against-postgres.md) | current |
| speed | [Under overload, new work waits at the door and not in the scheduler](overload.md) | current |
| speed | [PostgreSQL as a rival](postgres-as-a-rival.md) | current |
| speed | [One SQLite transaction for a run of writes would not pay](runs-of-writes.md) | current |
| speed | [What changed when the nodes left one machine](separate-machines.md) | current |
| speed | [An interactive step takes the earliest write that can confirm it](shorter-waits-for-interactive-steps.md) | current |
| speed | [The ceiling was set by stalls, not by CPU](stalls.md) | current |
| speed | [Ten cliffs in ordinary queries](ten-cliffs-in-ordinary-queries.md) | current |
| speed | [The ceiling on one machine is processor time, and it is spread thin](the-ceiling.md) | current |
| speed | [An interactive payment waits four times for the bucket](the-waits-of-an-interactive-payment.md) | current |
| speed | [200 nodes on one machine](two-hundred-nodes-on-one-machine.md) | current |
| speed | [Merges grow to 32 writes, and a lane gets no thread of its own](what-can-leave-the-busiest-lane.md) | current |
| speed | [What the safeguards cost](what-the-safeguards-cost.md) | current |
| speed | [A changed page is read once, merges survive a duplicate, and flat programs are not built](where-the-microseconds-go.md) | current |
| speed | [Sending less for each statement, and writing replies at the owner, gained nothing](forwarding-a-whole-transaction.md) | replaced |
| speed | [Pacing cannot buy 200 nodes a margin](pacing-thin-logs.md) | replaced |
| speed | [Spare workers stand by, and what else was tried to make a transaction cheaper](workers-on-standby.md) | replaced |
| testing | [Faults on real processes](chaos.md) | current |
| testing | [A bucket that is finite](finite-bucket.md) | current |
| testing | [Fuzzing peers and objects through real nodes](fuzzing-peers-and-objects.md) | current |
| testing | [A checker that knows only what clients saw](history-checker.md) | current |
| testing | [A load generator that is cheap, honest, and checks every answer](load-generator.md) | current |
| testing | [The local bucket, and local clusters](local-bucket.md) | current |
| testing | [The mistakes live in a patched copy, not in the code that ships](mistakes-as-edits.md) | current |
| testing | [One pool of tests](one-pool-of-tests.md) | current |
| testing | [Imitating real buckets](real-buckets.md) | current |
| testing | [Simulating the real node](simulation.md) | current |
| testing | [Deliberate mistakes, to test the tests](testing-the-tests.md) | current |
| testing | [Making the tests as strict as the promises](tests-as-strict-as-the-promises.md) | current |
| release | [A shorter release build](a-shorter-build.md) | current |
| release | [No node writes format 12](no-node-writes-format-12.md) | current |
| release | [One active format, and a bar beside the heartbeats](rolling-upgrades.md) | current |
| release | [Samples of old formats, made by the builds that wrote them](samples-of-old-formats.md) | current |

## Open bugs

| Area | Entry | Status |
|---|---|---|
| committing | [A claim through a join conflicted, and other claims stored wrong bills](bug-a-claim-through-a-join-conflicts.md) | open |
| committing | [A payment was refused for 20 s beside large transactions](bug-a-payment-kept-depending-on-aborted-ones.md) | open |
| committing | [A prompt node would not wait for slow voters that nobody would replace](bug-a-prompt-node-would-not-wait-for-slow-voters.md) | open |
| committing | [Locks missed rows, and waits for them failed](bug-locks-missed-rows-and-waits-failed.md) | open |
| committing | [Refusals and delays that came with other fixes](bug-new-refusals-after-fixes.md) | open |
| committing | [Readers that write elsewhere halve a writer's commits](bug-readers-halve-a-writers-commits.md) | open |
| ownership | [After a restart of every node, refused transactions waited twice](bug-a-restart-waited-twice.md) | open |
| failover | [A new node waits for a slow clock at the bucket](bug-a-new-node-waits-for-a-slow-bucket-clock.md) | open |
| failover | [A part of the bucket answers nobody](bug-a-part-of-the-bucket-answers-nobody.md) | open |
| failover | [Healthy nodes are replaced, and storms only count it](bug-healthy-nodes-are-replaced.md) | open |
| failover | [Waits that miss their bars on a busy host](bug-waits-on-a-busy-host.md) | open |
| failover | [Restarts on a narrow bucket, and on one partition](restarts-on-a-narrow-bucket.md) | open |
| storage | [A concurrent index can outgrow a small node](bug-a-concurrent-index-outgrows-a-small-node.md) | open |
| storage | [A COPY of scattered keys outgrows its node](bug-a-spilling-copy-kept-unchanged-pages.md) | open |
| storage | [A tiny node outgrows its memory](bug-a-tiny-node-outgrows-its-memory.md) | open |
| storage | [Cases that the fixes for damage and erasure left](bug-what-damage-and-size-still-keep.md) | open |
| history | [Time marks pile up while nothing can be deleted](bug-time-marks-pile-up.md) | open |
| sql | [A comparison of rows guarded a failing constant, and a column of a `WITH` did not](bug-a-comparison-of-rows-guarded-a-constant.md) | open |
| sql | [From `postgres`, a catalog query was refused for joining a schema's name to a table's](bug-a-joined-name-of-a-schema-was-refused.md) | open |
| sql | [A large list for IN makes all its calls, and PostgreSQL only some](bug-a-large-list-for-in-makes-all-its-calls.md) | open |
| sql | [With the path at one merchant, a search of all schemas left the others out](bug-a-search-from-a-merchant-left-the-others-out.md) | open |
| sql | [Two merchants' oids can overlap](bug-small-differences-that-give-no-error.md) | open |
| sql | [A statement failed on a value that no row needs](bug-values-that-no-row-needs-failed.md) | open |
| sessions | [A vanished client kept its locks for a quarter of an hour](bug-a-vanished-client-kept-its-locks.md) | open |
| sessions | [An advisory key cannot be taken in both ways](bug-an-advisory-key-is-taken-in-two-ways.md) | open |
| sessions | [Transactions that arrived whole got 40001 from a conflict](bug-whole-transactions-conflicted.md) | open |
| security | [A merchant's code ran unasked in the platform's statements, and kept a hold on its session](bug-a-merchants-code-ran-unasked.md) | open |
| security | [One role's flood of brief transactions, or of logins, slowed the others](bug-one-roles-flood-slowed-the-others.md) | open |
| operations | [A copy of a standby's bucket passed for the standby](bug-a-copy-passed-for-its-standby.md) | open |
| operations | [A database whose merchant had lost its ledger passed for a new one](bug-a-database-without-a-ledger-passed-for-new.md) | open |
| operations | [Narrow keys hid that a backup's target was its source's bucket](bug-narrow-keys-hid-that-a-backup-was-in-its-source.md) | open |
| testing | [Finds of the last check that were not traced](bug-untraced-finds-of-the-last-check.md) | open |

## Fixed bugs

| Area | Entry | Status |
|---|---|---|
| committing | [An UPDATE without RETURNING puts no ids in order](bug-a-blind-update-puts-no-ids-in-order.md) | fixed |
| committing | [A claim still missed free rows at COMMIT](bug-a-claim-can-still-miss-free-rows.md) | fixed |
| committing | [A voter that had lost the bucket stalled bystanders twice](bug-a-cut-off-voter-was-waited-for-twice.md) | fixed |
| committing | [Clients that waited for a damaged decision heard only "run it again"](bug-a-damaged-decision-is-not-named.md) | fixed |
| committing | [A deadlock without a visible cycle](bug-a-deadlock-without-a-visible-cycle.md) | fixed |
| committing | [A deferred trigger's draw was given again](bug-a-deferred-triggers-draw-was-lost.md) | fixed |
| committing | [A job that failed could never be recorded](bug-a-failed-job-could-not-be-recorded.md) | fixed |
| committing | [A lock can be granted on a snapshot from before its last holder](bug-a-lock-is-granted-on-an-old-snapshot.md) | fixed |
| committing | [A live transaction lost its locks after ten minutes](bug-a-lock-lapsed-after-ten-minutes.md) | fixed |
| committing | [Losing one of a log's last batches, or a term's last decision, halved a payment with no error](bug-a-lost-last-object-halved-a-payment.md) | fixed |
| committing | [A lost lock was taken again out of order](bug-a-lost-lock-was-taken-out-of-order.md) | fixed |
| committing | [Four coincidences let one lost object halve a payment](bug-a-lost-object-still-halved-a-payment.md) | fixed |
| committing | [A moment and the present ordered two writes differently](bug-a-moment-and-the-present-order-writes-differently.md) | fixed |
| committing | [A move to a newer snapshot handed out a job without its lock](bug-a-move-handed-out-a-job-without-its-lock.md) | fixed |
| committing | [A payment backed off just as a stall of the bucket ended](bug-a-payment-backed-off-after-a-stall.md) | fixed |
| committing | [A log's recovery kept a commit without saying that its decision was stored](bug-a-recovered-log-did-not-speak-of-its-decisions.md) | fixed |
| committing | [COMMIT dropped a function's claim, or gave it too few rows](bug-a-replay-dropped-a-claim.md) | fixed |
| committing | [A replay skipped rows that nobody had locked](bug-a-replay-skipped-free-rows.md) | fixed |
| committing | [A rerun after a setval keeps an earlier id](bug-a-rerun-after-a-setval-keeps-an-earlier-id.md) | fixed |
| committing | [A sealed term stopped large payments for good](bug-a-sealed-term-stops-payments.md) | fixed |
| committing | [A sealer acted on the only copy of a decision](bug-a-sealer-acted-on-one-copy.md) | fixed |
| committing | [A sequence was drawn from or set before the lock was held](bug-a-sequence-was-used-before-the-lock.md) | fixed |
| committing | [A stall of 0.7 s refused payments that were sent whole](bug-a-short-stall-refused-payments.md) | fixed |
| committing | [A slow payment gave up on a node that was rejoining](bug-a-slow-payment-gave-up-on-a-rejoining-node.md) | fixed |
| committing | [When a paused node came back, its busiest database's backlog stalled bystanders for over a second](bug-a-stand-in-coordinated-a-busy-database.md) | fixed |
| committing | [A whole payment across databases starved behind lockers](bug-a-whole-payment-starves-behind-lockers.md) | fixed |
| committing | [An id was out of order after a takeover](bug-an-id-was-out-of-order-after-a-takeover.md) | fixed |
| committing | [An UPDATE starved among those who draw ids](bug-an-update-starved-among-those-who-draw.md) | fixed |
| committing | [An upgrade failed the open transactions of workers](bug-an-upgrade-failed-open-workers.md) | fixed |
| committing | [An answer matched no group, and its node panicked](bug-answer-matched-no-group.md) | fixed |
| committing | [clock_timestamp() conflicted with itself](bug-clock-timestamp-conflicted-with-itself.md) | fixed |
| committing | [Some definitions freed locked rows](bug-definitions-freed-locked-rows.md) | fixed |
| committing | [First locks jammed the busiest databases](bug-first-locks-jammed-the-busiest-databases.md) | fixed |
| committing | [Ids do not follow an upsert, or an UPDATE in a WITH](bug-ids-do-not-follow-an-upsert-or-a-with.md) | fixed |
| committing | [The fixes for refused workers let a replay miss free rows](bug-looser-replays-missed-free-rows.md) | fixed |
| committing | [Three faults in the fixes for ids and joins](bug-new-ids-left-old-ones-behind.md) | fixed |
| committing | [Losing the only copy of a decision undid a payment, or halved it](bug-one-copy-of-a-decision-was-not-enough.md) | fixed |
| committing | [Payments missed every deadline beside a node that was a little slow](bug-payments-miss-their-deadline-beside-a-slow-node.md) | fixed |
| committing | [Payments that draw a serial id all but stopped](bug-payments-that-draw-ids-all-but-stopped.md) | fixed |
| committing | [Slow payments locked each other out](bug-slow-payments-locked-each-other-out.md) | fixed |
| committing | [Under overload, a slow payment was refused long after it was sent](bug-slow-payments-were-refused-late.md) | fixed |
| committing | [Some commits changed rows that others had locked](bug-some-commits-passed-row-locks.md) | fixed |
| committing | [Stricter locks refused four kinds of transaction](bug-stricter-locks-refuse-four-transactions.md) | fixed |
| committing | [A transaction with the last serial never expired](bug-the-last-serial-never-expired.md) | fixed |
| committing | [Two fixes brought needless errors](bug-three-needless-errors-of-locks-and-import.md) | fixed |
| committing | [Two single objects stopped databases that could do without them](bug-two-single-objects-still-stop-databases.md) | fixed |
| committing | [Whole transactions with a join or a list conflicted at every try](bug-whole-joins-and-lists-conflicted.md) | fixed |
| ownership | [A damaged batch or segment of a dead node kept all its databases out](bug-a-damaged-batch-stopped-every-database.md) | fixed |
| ownership | [A drain paused databases for over 2 s](bug-a-drain-paused-databases-for-too-long.md) | fixed |
| ownership | [A gateway waits for a database's last owner](bug-a-gateway-waits-for-the-last-owner.md) | fixed |
| ownership | [A graceful restart failed those who wait for a lock](bug-a-graceful-restart-failed-those-who-wait.md) | fixed |
| ownership | [A node that failed amid a handover stalled bystanders for up to 3.4 s](bug-a-handover-added-to-a-stall.md) | fixed |
| ownership | [A database was stopped for a move while the link was full](bug-a-handover-waited-for-a-full-link.md) | fixed |
| ownership | [A handover stopped a group for as long as one member's upload took](bug-a-handover-waited-for-an-upload.md) | fixed |
| ownership | [A leaving node kept the databases that it had just been handed](bug-a-leaving-node-kept-what-it-was-just-handed.md) | fixed |
| ownership | [A leaving node's commits kept its snapshot from the link](bug-a-leaving-nodes-commits-starved-its-snapshot.md) | fixed |
| ownership | [Losing the newest lease or retention record brought back the one before](bug-a-lost-lease-or-retention-record-went-unmissed.md) | fixed |
| ownership | [A purge published a snapshot after the one that a handover's lease named](bug-a-purge-outran-a-handover.md) | fixed |
| ownership | [A database was lost because a damaged one had had its name](bug-a-recreated-database-was-lost-after-damage.md) | fixed |
| ownership | [After a restart of every node, one node's takeovers starved](bug-a-restart-starved-one-node.md) | fixed |
| ownership | [An owner that was back in eight seconds had lost its place to cold spares](bug-a-restarted-owner-lost-its-place.md) | fixed |
| ownership | [A clean shutdown ended the listeners of an idle database](bug-a-shutdown-ends-an-idle-databases-listeners.md) | fixed |
| ownership | [A wave of moves stopped hundreds of databases together](bug-a-wave-of-moves-stopped-databases-together.md) | fixed |
| ownership | [Nodes that were added to sixteen all became owners](bug-added-nodes-all-became-owners.md) | fixed |
| ownership | [A database whose last owner's log was unreadable could not be dropped](bug-an-unreadable-log-could-not-be-fenced.md) | fixed |
| ownership | [The busiest database arrived without the pages that it was changing](bug-the-busiest-database-arrived-cold.md) | fixed |
| ownership | [The map strikes off owners until no spare is left, and then keeps the late ones](bug-the-map-strikes-off-every-spare.md) | fixed |
| failover | [A takeover outlasted its bound, in a seed that did not replay alone](bug-a-change-of-owner-outlasts-its-bound.md) | fixed |
| failover | [A heartbeat that lands late prolongs a dead node's lease](bug-a-late-heartbeat-prolongs-a-dead-nodes-lease.md) | fixed |
| failover | [A log on a slow server kept its databases out](bug-a-log-stayed-on-a-slow-server.md) | fixed |
| failover | [A lost listing passed for a slow one, and three smaller failures](bug-a-lost-listing-passed-for-a-slow-one.md) | fixed |
| failover | [A new node was slow to complain of its stalled requests](bug-a-new-node-was-slow-to-complain.md) | fixed |
| failover | [In a cluster of two, one slow link could stop payments for as long as it lasted](bug-a-pairs-slow-link-stopped-payments.md) | fixed |
| failover | [A racing clock is believed when the bucket's clock leaps](bug-a-racing-clock-and-a-leap-of-the-buckets.md) | fixed |
| failover | [A node whose port refused was replaced again and again](bug-a-refusing-port-cost-a-life-a-second.md) | fixed |
| failover | [A silent voter stranded a payment after an overload](bug-a-silent-voter-stranded-a-payment.md) | fixed |
| failover | [A slow node went on sealing a term that was sealed](bug-a-slow-sealer-went-on-alone.md) | fixed |
| failover | [A node that restarted on a slow path kept its databases out for over 20 s](bug-a-slow-start-was-followed-by-a-whole-stall.md) | fixed |
| failover | [A node that had stalled took its peer for silent](bug-a-stalled-node-took-its-peer-for-silent.md) | fixed |
| failover | [A starved node was suspected a turn or two late](bug-a-starved-node-was-suspected-late.md) | fixed |
| failover | [While the bucket's clock stood still, two vanished nodes kept their databases for two minutes](bug-a-stopped-bucket-clock-kept-dead-nodes.md) | fixed |
| failover | [A survivor replayed all the dead nodes' changes at once](bug-a-survivor-outgrew-its-memory.md) | fixed |
| failover | [A node that woke after it was replaced ran abandoned writes](bug-a-woken-node-ran-abandoned-writes.md) | fixed |
| failover | [A young node thought that its clock raced, and was slow to complain](bug-a-young-node-thought-its-clock-raced.md) | fixed |
| failover | [An idle observer excused a peer's slow links](bug-an-idle-observer-excused-slow-links.md) | fixed |
| failover | [A node that could not be seen was taken for fenced](bug-an-unseen-node-was-taken-for-fenced.md) | fixed |
| failover | [An owner whose creates all got 409 kept its databases](bug-conflicts-keep-a-stuck-owner.md) | fixed |
| failover | [A cordoned owner hung in a handover, and was never replaced](bug-cordoned-owner-is-never-replaced.md) | fixed |
| failover | [On a bucket that fails some requests, a stuck node kept its lease](bug-errors-kept-a-judge-from-its-verdict.md) | fixed |
| failover | [After minutes without a listing, healthy nodes gave each other up](bug-heartbeats-wrapped-while-nobody-listed.md) | fixed |
| failover | [The larger side of a healed split refused every client](bug-larger-side-stays-cordoned.md) | fixed |
| failover | [A node whose large uploads were lost kept its database out for minutes](bug-lost-large-uploads-keep-a-database-out.md) | fixed |
| failover | [Nobody removed a dead node's mark](bug-nobody-removed-a-dead-nodes-mark.md) | fixed |
| failover | [One node behind a firewall, or with a racing clock, fenced all the others](bug-one-node-fences-all-the-others.md) | fixed |
| failover | [One slow link stopped payments](bug-one-slow-link-stops-payments.md) | fixed |
| failover | [When one of two nodes could not dial the other, often neither gave way](bug-one-way-cut-of-two-nodes.md) | fixed |
| failover | [One overloaded server of the bucket cost healthy nodes their leases](bug-overloaded-bucket-costs-leases.md) | fixed |
| failover | [Payments waited behind one that only a paused node knew of](bug-payments-waited-behind-a-paused-nodes-own.md) | fixed |
| failover | [A node that ran for a moment now and then kept its databases](bug-stuttering-node-keeps-its-databases.md) | fixed |
| failover | [The busiest database's owner is replaced for being busy](bug-the-busiest-databases-owner-is-replaced-for-being-busy.md) | fixed |
| failover | [The cluster's clock stopped with its heartbeats](bug-the-clock-stopped-with-the-heartbeats.md) | fixed |
| failover | [The ends of a line of nodes could not reach each other](bug-the-ends-of-a-line-could-not-talk.md) | fixed |
| failover | [Throttled heartbeats hid the dead, and condemned the living](bug-throttled-heartbeats-hid-the-dead.md) | fixed |
| failover | [Work waited for a node that had none, and for a listing that it did not need](bug-work-waited-for-a-node-that-had-none.md) | fixed |
| bucket | [A failed renewal of credentials failed requests](bug-a-failed-renewal-of-credentials-failed-requests.md) | fixed |
| bucket | [On a narrow link, a load outran its segments and snapshots](bug-a-load-outran-its-segments-and-snapshots.md) | fixed |
| bucket | [A lost listing was waited for as if it were slow](bug-a-lost-listing-was-waited-for.md) | fixed |
| bucket | [A lost upload was not repeated for 19 s, though the link had become wide again](bug-a-lost-upload-waited-on-a-wide-link.md) | fixed |
| bucket | [One refusal with a proxy's wrong date locked a node out](bug-a-proxys-date-locked-a-node-out.md) | fixed |
| bucket | [A proxy's page passed for "stored", and another for "no fence"](bug-a-proxys-page-passed-for-the-buckets-answer.md) | fixed |
| bucket | [A racing clock floods a scarce bucket](bug-a-racing-clock-floods-a-scarce-bucket.md) | fixed |
| bucket | [An old sounding of the link holds back a lost upload](bug-an-old-sounding-holds-back-a-lost-upload.md) | fixed |
| bucket | [A bucket without order was accepted, and a wrong setting was called unreachable](bug-an-unsound-bucket-was-accepted.md) | fixed |
| bucket | [Copies of uploads kept one server of the bucket overloaded](bug-copies-of-uploads-keep-a-server-overloaded.md) | fixed |
| bucket | [Delete markers stopped recovery](bug-delete-markers-stopped-recovery.md) | fixed |
| bucket | [A listing that failed with status 200 was taken for an empty folder](bug-failed-listing-erases-a-database.md) | fixed |
| bucket | [On a narrow link, loads never ended](bug-loads-never-end-on-a-narrow-link.md) | fixed |
| bucket | [After an outage, lost uploads took turns to probe, five seconds apart](bug-lost-uploads-took-turns-to-probe.md) | fixed |
| bucket | [One batch of a log kept its databases out for much of a squeeze](bug-one-batch-outlasted-a-squeeze.md) | fixed |
| bucket | [One large write in the log kept small ones out](bug-one-large-write-kept-small-ones-out.md) | fixed |
| bucket | [One key that could not be deleted stopped its deleter](bug-one-undeletable-key-stopped-every-deleter.md) | fixed |
| bucket | [Reading a dead node's long log crowded everything else off a narrow link](bug-reading-a-long-log-crowds-a-narrow-link.md) | fixed |
| bucket | [A key that we had not written could kill every node](bug-stray-keys-stop-nodes.md) | fixed |
| bucket | [Uploads carried no digest](bug-uploads-carried-no-digest.md) | fixed |
| storage | [A bulk load outgrew a small node](bug-a-bulk-load-outgrew-a-small-node.md) | fixed |
| storage | [A cancelled copy made its template lose every commit](bug-a-cancelled-copy-lost-its-template.md) | fixed |
| storage | [A copy lost the manifest that it had pinned](bug-a-copy-lost-its-packed-manifest.md) | fixed |
| storage | [One damaged database stopped every writer on its node, and could not be dropped](bug-a-damaged-database-stops-the-others.md) | fixed |
| storage | [A fault made a copy time out](bug-a-fault-made-a-copy-time-out.md) | fixed |
| storage | [A full cache disk failed sorts, and a hung one stopped writers](bug-a-full-cache-disk-failed-sorts.md) | fixed |
| storage | [One lost object silently undid commits, though another showed the loss](bug-a-lost-object-gives-old-rows.md) | fixed |
| storage | [One lost pin let a template delete its copy's pages](bug-a-lost-pin-deleted-a-copys-pages.md) | fixed |
| storage | [A pack closed just before its last members came](bug-a-pack-closed-before-its-last-member.md) | fixed |
| storage | [A pin outlived its manifest, and a drop lost its stand-in](bug-a-pin-and-a-drop-met-bad-timing.md) | fixed |
| storage | [A node that was handed databases fetched all their pages at once](bug-a-taker-outgrew-its-memory.md) | fixed |
| storage | [An idle copy from before the upgrade never got its second pin](bug-an-idle-copy-never-got-its-second-pin.md) | fixed |
| storage | [Bulk loads held copies of their rows that nothing counted](bug-bulk-loads-held-copies-that-nothing-counted.md) | fixed |
| storage | [Cold transactions together held any amount of pages](bug-cold-transactions-hold-too-much.md) | fixed |
| storage | [After DROP and CREATE of one name, `verify` condemned a sound bucket](bug-dropped-pages-counted-as-live.md) | fixed |
| storage | [A lone COPY ran out of memory before it was large enough to be set aside](bug-lone-copy-outgrew-a-small-node.md) | fixed |
| storage | [Transactions that had ended kept their memory for ten minutes](bug-pins-outlive-transactions.md) | fixed |
| storage | [Snapshots held every turn to compress, for good](bug-snapshots-held-every-turn-to-compress.md) | fixed |
| storage | [Two stuck snapshots stopped every other snapshot on their node](bug-stuck-snapshots-stop-the-others.md) | fixed |
| storage | [The disk cache trusted a checksum of 32 bits](bug-the-disk-cache-trusted-32-bits.md) | fixed |
| storage | [One wrong bit in an object's format went unnoticed](bug-the-format-was-outside-the-checksum.md) | fixed |
| history | [A backup landed in its source's bucket](bug-a-backup-landed-in-its-source.md) | fixed |
| history | [A backup that had lost an object was served wrongly, or spoiled by the next](bug-a-backup-missed-its-own-losses.md) | fixed |
| history | [A backup replaced its last good copy of a damaged database with an empty stand-in](bug-a-backup-took-a-stand-in-for-a-database.md) | fixed |
| history | [A damaged database kept its neighbours' erased rows in a dead node's log](bug-a-damaged-neighbour-kept-erased-rows.md) | fixed |
| history | [A pack whose table was damaged was never deleted](bug-a-damaged-pack-was-never-deleted.md) | fixed |
| history | [A drop left a renamed table's rows at the subscriber](bug-a-drop-left-a-renamed-tables-rows.md) | fixed |
| history | [The feed gave half a payment once a damaged database was dropped](bug-a-dropped-damaged-database-halved-the-feeds-payments.md) | fixed |
| history | [A dropped publication limited the size of a DELETE](bug-a-dropped-publication-limited-a-delete.md) | fixed |
| history | [A dropped template's pages stayed after its copy had let go](bug-a-dropped-templates-pages-stay.md) | fixed |
| history | [A drop that could never commit gave up a damaged database, and its objects went at once](bug-a-failed-drop-gives-up-a-damaged-database.md) | fixed |
| history | [What a killed backup had staged could never be erased](bug-a-killed-backup-kept-erased-rows.md) | fixed |
| history | [A large copy stops a polled slot](bug-a-large-copy-stops-a-polled-slot.md) | fixed |
| history | [A very large database's trees kept deleted rows](bug-a-large-databases-trees-kept-deleted-rows.md) | fixed |
| history | [A longer retention brought back moments that had been refused](bug-a-longer-retention-brought-back-erased-rows.md) | fixed |
| history | [Dropping a damaged template destroyed its sound copies](bug-a-lost-manifest-unpins-its-pages.md) | fixed |
| history | [A lost slot served a consumer that was ahead of it](bug-a-lost-slot-served-again.md) | fixed |
| history | [`SELECT now()` after a driver's BEGIN lacked an acknowledged commit](bug-a-moment-after-begin-lacked-a-commit.md) | fixed |
| history | [A poll in a WITH query that was read twice was refused](bug-a-poll-in-a-with-was-refused.md) | fixed |
| history | [A poll was stopped by rows that it did not want](bug-a-poll-was-stopped-by-rows-that-it-did-not-want.md) | fixed |
| history | [A polled slot passed changes that nobody got](bug-a-polled-slot-passed-changes-that-nobody-got.md) | fixed |
| history | [A quiet merchant's slot was lost under a consumer that had every change](bug-a-quiet-merchants-slot-was-lost.md) | fixed |
| history | [A refused drop removed a slot of the fleet](bug-a-refused-drop-removed-a-slot.md) | fixed |
| history | [A renamed publication's subscriber skipped changes](bug-a-renamed-publication-skipped-changes.md) | fixed |
| history | [At a standby, an owner that had been replaced answered with old rows](bug-a-replaced-owner-answered-at-a-standby.md) | fixed |
| history | [A restored cluster deleted its own pages](bug-a-restored-cluster-deleted-its-pages.md) | fixed |
| history | [A slot outlived its database](bug-a-slot-outlived-its-database.md) | fixed |
| history | [A slot stayed active for an idle session](bug-a-slot-stayed-active-for-an-idle-session.md) | fixed |
| history | [A stream never stored its position again once its node had been replaced](bug-a-stream-never-stored-its-position-again.md) | fixed |
| history | [A stream's read stood still while it waited for something else](bug-a-streams-read-stood-still.md) | fixed |
| history | [A transaction that could not move read behind the position that it was told](bug-a-transaction-that-cannot-move-reads-behind-its-position.md) | fixed |
| history | [A younger publication skipped a slot's backlog](bug-a-younger-publication-skipped-the-backlog.md) | fixed |
| history | [A copy's empty table stopped a reader's feed](bug-an-empty-table-stopped-a-readers-feed.md) | fixed |
| history | [An erased merchant's rows stayed in the bucket, and in exports](bug-an-erased-merchant-stays.md) | fixed |
| history | [A backup that nodes had overtaken left rows for ever](bug-an-overtaken-backup-left-rows.md) | fixed |
| history | [A database that was damaged in both buckets stopped every backup](bug-damage-in-both-buckets-stopped-every-backup.md) | fixed |
| history | [Commits were dated at the start of an outage, and a leap of the bucket's clock ended all history](bug-dates-after-an-outage-or-a-leap.md) | fixed |
| history | [Debezium missed the commits between its snapshot and its stream](bug-debezium-missed-commits-after-its-snapshot.md) | fixed |
| history | [Debezium published 0 for NULL after DROP NOT NULL](bug-debezium-turned-null-into-zero.md) | fixed |
| history | [Dropping a merchant's slot dropped the fleet's](bug-dropping-a-merchants-slot-dropped-the-fleets.md) | fixed |
| history | [Erased bytes stayed behind a long value, or came back with a late PUT](bug-erased-bytes-came-back.md) | fixed |
| history | [Erased rows stayed in tables that nobody could see](bug-erased-rows-stayed-in-hidden-tables.md) | fixed |
| history | [Expiry deleted pages that an acknowledged copy had pinned](bug-expiry-deletes-pinned-pages.md) | fixed |
| history | [An expiry or a purge waited for others, or for nothing](bug-expiry-waited-for-others.md) | fixed |
| history | [Four lost objects stopped every backup](bug-four-lost-objects-stop-every-backup.md) | fixed |
| history | [`export` and `verify` read a killed backup half installed](bug-killed-backup-read-half-installed.md) | fixed |
| history | [A login with `as_of=now` read 1970](bug-login-as-of-now-read-1970.md) | fixed |
| history | [After every node had restarted, a moment from now() could hold a later write](bug-now-holds-a-write-after-a-restart.md) | fixed |
| history | [`SELECT now()` named a moment that lacked acknowledged commits](bug-now-lacked-acknowledged-commits.md) | fixed |
| history | [`SELECT now()` overlooked a node that had just joined](bug-now-overlooked-a-new-node.md) | fixed |
| history | [One node that was started on a backup used it up](bug-one-node-used-up-a-backup.md) | fixed |
| history | [Pages that were staged for a name that never committed stayed for ever](bug-pages-of-a-name-that-never-committed-stayed.md) | fixed |
| history | [A sequence's past changed when its database changed owner](bug-past-of-a-sequence-changes.md) | fixed |
| history | [A large transaction's rows had positions before the last one's end](bug-positions-of-two-transactions-overlapped.md) | fixed |
| history | [The clock stopped while the bucket refused every LIST](bug-the-clock-stops-while-listings-fail.md) | fixed |
| history | [The feed skipped changes once it had forgotten a dropped publication](bug-the-feed-forgot-a-dropped-publication.md) | fixed |
| history | [The feed lost a TRUNCATE before a rename](bug-the-feed-lost-a-truncate-before-a-rename.md) | fixed |
| history | [The feed missed partitions, and a renamed backlog, from before an upgrade was finished](bug-the-feed-misses-partitions-during-an-upgrade.md) | fixed |
| history | [The fleet's feed sent the last release's drop apart from its transaction](bug-the-feed-split-an-older-releases-drop.md) | fixed |
| history | [The feed waited without a bound](bug-the-feed-waited-without-a-bound.md) | fixed |
| history | [The fleet's feed was silent about a copy, a drop and a narrowed publication](bug-the-fleets-feed-is-silent-about-three-things.md) | fixed |
| history | [The fleet's feed left out tables that its publication named](bug-the-fleets-feed-left-out-published-tables.md) | fixed |
| history | [Two identical polls in one statement both gave the changes](bug-two-identical-polls-gave-the-same-changes.md) | fixed |
| history | [`verify` passed a copy whose past could not be read](bug-verify-overlooked-a-copys-origin.md) | fixed |
| sql | [A function that writes was called too seldom beside a user's set](bug-a-call-beside-an-own-set-was-made-too-seldom.md) | fixed |
| sql | [A cascade fired its partitions' statement triggers](bug-a-cascade-fired-its-partitions-statement-triggers.md) | fixed |
| sql | [A catalog query for one merchant quietly read another's, and found nothing](bug-a-catalog-filter-read-the-wrong-merchant.md) | fixed |
| sql | [A change of type ran USING twice, and checked constraints half way](bug-a-change-of-type-ran-using-twice.md) | fixed |
| sql | [A column named oid could not be added to a heap](bug-a-column-named-oid-cannot-be-added.md) | fixed |
| sql | [A key that was computed from constants lost its index](bug-a-computed-key-lost-its-index.md) | fixed |
| sql | [A pooled connection went on reading the merchant that a catalog query had named](bug-a-connection-stuck-to-a-catalog.md) | fixed |
| sql | [A large COPY saw its own rows](bug-a-copy-in-pieces-saw-its-own-rows.md) | fixed |
| sql | [A cursor that took advisory locks ended early](bug-a-cursor-with-advisory-locks-ended-early.md) | fixed |
| sql | [A deferrable arbiter failed rows that never got to it](bug-a-deferrable-arbiter-failed-too-early.md) | fixed |
| sql | [A deferred foreign key locked its parent early](bug-a-deferred-key-locked-its-parent-early.md) | fixed |
| sql | [A deferred trigger missed a later SET](bug-a-deferred-trigger-misses-a-later-setting.md) | fixed |
| sql | [From `postgres`, asyncpg's lookup of an array's type was refused](bug-a-drivers-lookup-of-types-was-refused.md) | fixed |
| sql | [A dump compared rows of citext as text](bug-a-dump-compared-rows-of-citext-as-text.md) | fixed |
| sql | [A dump emptied the fleet's publication](bug-a-dump-emptied-the-fleets-publication.md) | fixed |
| sql | [A dump lost its database's grants and settings](bug-a-dump-lost-its-databases-grants-and-settings.md) | fixed |
| sql | [A constant that fails did not stop a write, if it was in a subquery](bug-a-failing-constant-did-not-stop-a-write.md) | fixed |
| sql | [A subquery gave a row although its HAVING was false](bug-a-false-having-gave-a-row.md) | fixed |
| sql | [An aggregate with FILTER left out rows of a frame that began after its row](bug-a-filtered-window-left-out-rows.md) | fixed |
| sql | [A fleet table gave 42803 and 40001 for what it does not support](bug-a-fleet-table-gave-the-wrong-refusal.md) | fixed |
| sql | [A fleet table lost a collation, and refused a wider type](bug-a-fleet-table-lost-a-collation-and-refused-a-wider-type.md) | fixed |
| sql | [A function in SQL was cut short, or locked nothing](bug-a-function-in-sql-was-cut-short.md) | fixed |
| sql | [A function in SQL read its times in UTC](bug-a-function-read-times-in-utc.md) | fixed |
| sql | [A function's cursor replaces an open one of its name](bug-a-functions-cursor-replaces-its-namesake.md) | fixed |
| sql | [A function with `SET search_path` used the wrong table](bug-a-functions-path-found-the-wrong-table.md) | fixed |
| sql | [A pattern's group was filled where PostgreSQL leaves it out, or from another round](bug-a-group-was-filled-that-postgres-leaves-out.md) | fixed |
| sql | [A hidden table was printed without its schema](bug-a-hidden-table-was-printed-without-its-schema.md) | fixed |
| sql | [A join dropped a sorted subquery's order](bug-a-join-dropped-a-subquerys-order.md) | fixed |
| sql | [An ordinary join killed its node](bug-a-join-killed-its-node.md) | fixed |
| sql | [A foreign key to a partitioned table blamed sound rows](bug-a-key-to-a-partitioned-table-blamed-sound-rows.md) | fixed |
| sql | [An index or a generated column could hold an enum's label as text](bug-a-label-passed-for-immutable-text.md) | fixed |
| sql | [An enum's new label could be used before it was committed](bug-a-label-was-used-before-its-commit.md) | fixed |
| sql | [A large number in a catalog query led it to the last statement's merchant](bug-a-large-number-was-taken-for-an-oid.md) | fixed |
| sql | [A part of a `WITH` changed rows that its statement's code had just written](bug-a-late-part-changed-rows-that-code-had-written.md) | fixed |
| sql | [An endless recursion under LIMIT never ended inside IN](bug-a-limited-recursion-under-in-never-ended.md) | fixed |
| sql | [A lone COPY outgrew its spool](bug-a-lone-copy-outgrew-its-spool.md) | fixed |
| sql | [A constant array of any length became a list](bug-a-long-constant-array-became-a-list.md) | fixed |
| sql | [A concurrent index or a validation ended in doubt](bug-a-long-definition-ended-in-doubt.md) | fixed |
| sql | [A loop called its query's functions too early](bug-a-loop-called-its-functions-too-early.md) | fixed |
| sql | [A loop could not find a field or a whole row](bug-a-loop-could-not-find-a-field-or-a-row.md) | fixed |
| sql | [A member of WITH was taken for a table](bug-a-member-of-with-was-taken-for-a-table.md) | fixed |
| sql | [A member's trigger missed what a later part of its WITH inserted](bug-a-members-trigger-missed-a-later-insert.md) | fixed |
| sql | [A name that the scanner missed was found in the wrong merchant](bug-a-missed-name-hit-another-merchant.md) | fixed |
| sql | [`upper` and `ILIKE` on a `name` knew letters beyond ASCII](bug-a-name-knew-letters-beyond-ascii.md) | fixed |
| sql | [A name that no entry of the search path had was refused](bug-a-name-that-no-entry-had-was-refused.md) | fixed |
| sql | [A new generated column held wrong values](bug-a-new-generated-column-held-wrong-values.md) | fixed |
| sql | [A table that was made from the catalogs listed itself](bug-a-new-table-listed-itself.md) | fixed |
| sql | [A partitioned table's primary key held NULLs](bug-a-parents-primary-key-held-nulls.md) | fixed |
| sql | [A primary key had no size, and an unbuilt index was called valid](bug-a-primary-key-had-no-size.md) | fixed |
| sql | [A column with a schema was read from an alias, so a DELETE of one row deleted all](bug-a-qualified-column-meant-an-alias.md) | fixed |
| sql | [A queue with one NULL priority looked empty](bug-a-queue-with-a-null-priority-looked-empty.md) | fixed |
| sql | [A read of the past was told that it had an advisory lock](bug-a-read-of-the-past-was-given-an-advisory-lock.md) | fixed |
| sql | [A row trigger limits the size of a lone COPY](bug-a-row-trigger-limits-a-lone-copy.md) | fixed |
| sql | [A search of the catalogs found no merchant](bug-a-search-of-the-catalogs-found-no-merchant.md) | fixed |
| sql | [A search path of `shop--eu` paid `shop`](bug-a-search-path-led-to-another-merchant.md) | fixed |
| sql | [A report in a function got XX000](bug-a-second-plan-in-stored-code-panicked.md) | fixed |
| sql | [A sequence that was read as a table missed what others had drawn](bug-a-sequence-was-read-as-of-the-snapshot.md) | fixed |
| sql | [A `setval` could take effect after its 40001](bug-a-setval-landed-after-its-refusal.md) | fixed |
| sql | [A table of the search path's second database was "not visible"](bug-a-shared-table-was-not-visible.md) | fixed |
| sql | [A starred argument became a column](bug-a-starred-argument-became-a-column.md) | fixed |
| sql | [A panic in one statement stopped the node, and then each next owner](bug-a-statement-stops-the-node.md) | fixed |
| sql | [A stopped logarithm never ended](bug-a-stopped-logarithm-never-ended.md) | fixed |
| sql | [A stored definition changed its meaning, by the search path or after a rename](bug-a-stored-definition-changed-its-meaning.md) | fixed |
| sql | [A subquery charged accounts that its reader left out](bug-a-subquery-charged-rows-that-were-filtered-out.md) | fixed |
| sql | [A syntax error that only the binder found came after a commit](bug-a-syntax-error-of-the-binder-followed-a-commit.md) | fixed |
| sql | [A session's temporary schema was taken for a database](bug-a-temporary-schema-was-taken-for-a-database.md) | fixed |
| sql | [A trigger's WHEN was read by each writer's settings](bug-a-triggers-condition-changed-its-meaning.md) | fixed |
| sql | [A stored view of pg_shdepend stopped dumps after the upgrade](bug-a-view-of-pg-shdepend-stopped-dumps.md) | fixed |
| sql | [A view with `LIMIT ALL` could not be shown](bug-a-view-with-limit-all-could-not-be-shown.md) | fixed |
| sql | [`t.*` as an argument was not seen to read anything](bug-a-whole-row-was-lost-in-a-count.md) | fixed |
| sql | [An index could depend on the time zone](bug-an-index-depended-on-the-time-zone.md) | fixed |
| sql | [An oid was looked up in another merchant's catalog](bug-an-oid-was-read-in-another-merchant.md) | fixed |
| sql | [An orphan that a replica had stored was updated unchecked](bug-an-unchecked-orphan-was-updated.md) | fixed |
| sql | [An unknown setting was refused, and `ORDER BY ctid` chose another row](bug-an-unknown-setting-and-the-order-of-ctid.md) | fixed |
| sql | [A collation ordered a cell that it could not read](bug-an-unreadable-cell-was-put-in-order.md) | fixed |
| sql | [An upgrade dropped the locks of partitions without a primary key](bug-an-upgrade-dropped-locks-of-keyless-partitions.md) | fixed |
| sql | [A statement's own cascade deleted the row that it had written, and orphans committed](bug-cascade-deleted-a-row-of-its-own-statement.md) | fixed |
| sql | [Stored code failed before it had its lock](bug-code-failed-before-it-had-its-lock.md) | fixed |
| sql | [COMMIT did its deferred work out of order](bug-commit-did-its-deferred-work-out-of-order.md) | fixed |
| sql | [COPY refused `QUOTE E'\b'`](bug-copy-refused-an-escaped-quote.md) | fixed |
| sql | [COMMIT stored a currval that its own replay had not drawn](bug-currval-survives-the-replay.md) | fixed |
| sql | [Differences from PostgreSQL were listed, and neither mended nor refused](bug-differences-were-listed-and-not-refused.md) | fixed |
| sql | [DROP DATABASE ignored its name, and dropped the current database](bug-drop-database-ignored-its-name.md) | fixed |
| sql | [Dumps changed what definitions meant, or did not restore](bug-dumps-changed-what-definitions-meant.md) | fixed |
| sql | [Every check of a balance came before any debit](bug-every-check-came-before-any-debit.md) | fixed |
| sql | [FOR UPDATE locked nothing through a view, or beside one](bug-for-update-locked-nothing-beside-a-view.md) | fixed |
| sql | [A prepared statement failed in every database whose types differed from its first](bug-guessed-types-in-another-database.md) | fixed |
| sql | [A table called `values` or `local` takes no INSERT](bug-keywords-are-misread-as-names-of-tables.md) | fixed |
| sql | [`lag` failed on a row that it never reached](bug-lag-worked-out-a-row-that-it-never-reached.md) | fixed |
| sql | [Without a primary key, locks through a partition and its parent do not meet](bug-locks-through-a-partition-miss-its-parents.md) | fixed |
| sql | [A logarithm panicked after its statement was stopped](bug-logarithm-after-a-stop.md) | fixed |
| sql | [A transaction that read a sequence and drew from it got 40001 at every try](bug-lone-transaction-conflicts-with-its-sequence.md) | fixed |
| sql | [A thousand ORs overflowed the stack](bug-long-expressions-overflow-the-stack.md) | fixed |
| sql | [Two new columns drew from one sequence in the wrong order](bug-new-columns-drew-one-after-another.md) | fixed |
| sql | [The new rows of two transactions shared a lock](bug-new-rows-shared-a-lock.md) | fixed |
| sql | [A transaction that made a sequence and drew from it conflicted with every other definition](bug-new-sequence-conflicts-with-any-definition.md) | fixed |
| sql | [The new tables of two transactions shared locks](bug-new-tables-shared-locks.md) | fixed |
| sql | [Definitions on partitions passed that PostgreSQL refuses](bug-only-reached-the-partitions.md) | fixed |
| sql | [Our own dumps did not restore](bug-our-own-dumps-did-not-restore.md) | fixed |
| sql | [A sequence gave a value twice after a payment aborted](bug-overlay-outlives-its-era.md) | fixed |
| sql | [A session could not name its own temporary schema, and tripped over those of others](bug-own-temporary-schema-was-a-database.md) | fixed |
| sql | [Three functions heeded case on citext](bug-patterns-on-citext-heeded-case.md) | fixed |
| sql | [`pg_dump` failed if a table's name began with a letter beyond ASCII](bug-pg-dump-failed-on-a-name-beyond-ascii.md) | fixed |
| sql | [Releasing a key deleted the rows that referred to it](bug-releasing-a-key-deleted-rows.md) | fixed |
| sql | [Results were described wrongly, and the catalogs gave small wrong answers](bug-results-were-described-wrongly.md) | fixed |
| sql | [`-3 ^ -2 ^ 3` was grouped from the right](bug-signs-in-a-chain-of-powers.md) | fixed |
| sql | [Small wrong answers in grouping, defaults, domains and checks](bug-small-wrong-answers-in-queries-and-writes.md) | fixed |
| sql | [Functions were called too often, and triggers' writes went unnoticed](bug-stored-code-met-its-own-statement.md) | fixed |
| sql | [Text was compared under another type's collation](bug-text-was-compared-as-another-type.md) | fixed |
| sql | [The binder took a client's strings for its own SQL](bug-the-binder-took-strings-for-sql.md) | fixed |
| sql | [The catalogs and grants were wrong in some details](bug-the-catalogs-and-grants-are-wrong-in-details.md) | fixed |
| sql | [The change feed sent an upsert's rows twice](bug-the-feed-sent-an-upsert-twice.md) | fixed |
| sql | [The oid of a type was looked up in another merchant's catalog](bug-the-oid-of-a-type-was-read-in-another-merchant.md) | fixed |
| sql | [Without its qualifier, a statement was another one](bug-the-scanner-rewrote-statements.md) | fixed |
| sql | [Names of the system's hid a user's own, and the other way round](bug-the-systems-names-hid-a-users.md) | fixed |
| sql | [Three slips in the fixes for constants, `lag` and joined names](bug-three-slips-in-the-fixes-for-answers.md) | fixed |
| sql | [Triggers and functions ran too often, too seldom, or as the wrong user](bug-triggers-and-calls-ran-in-the-wrong-context.md) | fixed |
| sql | [Triggers saw the wrong rows of their own statement](bug-triggers-saw-the-wrong-rows-of-their-statement.md) | fixed |
| sql | [An index was made twice, and closed catalogs were shown as open](bug-two-listed-differences-of-indexes-and-rights.md) | fixed |
| sql | [Two locks were accepted and excluded nobody](bug-two-locks-exclude-nobody.md) | fixed |
| sql | [A literal beside `ROLLUP` was text, and a function was not found](bug-two-queries-got-the-wrong-error.md) | fixed |
| sql | [Two transactions shared a `txid_current()`](bug-two-transactions-shared-a-number.md) | fixed |
| sql | [Valid names were refused, or said not to exist](bug-valid-names-were-not-found.md) | fixed |
| sql | [`LATERAL (VALUES (net), (tax))` was refused](bug-values-could-not-begin-with-an-outer-column.md) | fixed |
| sql | [Invoices were numbered 1, 1, 1](bug-volatile-calls-ran-out-of-turn.md) | fixed |
| sql | [Some writes that PostgreSQL refuses were taken](bug-writes-that-postgres-refuses-were-taken.md) | fixed |
| sessions | [A cursor gave rows that a later write had changed](bug-a-cursor-missed-a-later-write.md) | fixed |
| sessions | [A deadlock was found where there was none](bug-a-deadlock-was-found-where-there-was-none.md) | fixed |
| sessions | [A rerun on a node that could not hear stalled a healthy database for 3 s](bug-a-deaf-rerun-held-up-a-database.md) | fixed |
| sessions | [A drop swallowed its transaction's notifications](bug-a-drop-swallowed-its-transactions-notifications.md) | fixed |
| sessions | [A plain dump got 40001 when another session created a table](bug-a-dump-conflicted-with-new-tables.md) | fixed |
| sessions | [A function's cursor made a whole transaction conflict](bug-a-functions-cursor-made-a-whole-transaction-conflict.md) | fixed |
| sessions | [ROLLBACK TO closed the wrong cursors, and kept a lock](bug-a-functions-cursor-was-on-the-wrong-side-of-a-savepoint.md) | fixed |
| sessions | [A handover failed a transaction that no longer held a lock](bug-a-handover-failed-a-transaction-that-held-no-lock.md) | fixed |
| sessions | [A cursor WITH HOLD missed rows that its transaction deleted](bug-a-held-cursor-missed-what-its-transaction-deleted.md) | fixed |
| sessions | [A job that was given back cost its worker the next one](bug-a-job-that-was-given-back-cost-the-next.md) | fixed |
| sessions | [A listener of the fleet missed channels that have a dot](bug-a-listener-of-the-fleet-misses-dotted-channels.md) | fixed |
| sessions | [A long load waited for newcomers to catch up](bug-a-long-load-waited-for-newcomers.md) | fixed |
| sessions | [A notice made a whole transaction conflict](bug-a-notice-made-a-whole-transaction-conflict.md) | fixed |
| sessions | [A query that asked about its session lost its notification](bug-a-notification-beside-a-session-function-was-dropped.md) | fixed |
| sessions | [A pipelined FETCH had no description](bug-a-pipelined-fetch-had-no-description.md) | fixed |
| sessions | [A procedure across databases ignored advisory locks](bug-a-procedure-across-databases-ignored-advisory-locks.md) | fixed |
| sessions | [A procedure across databases stopped at a busy row once it had committed](bug-a-procedure-stopped-at-a-busy-row.md) | fixed |
| sessions | [A procedure that had paid was told to retry](bug-a-procedure-that-had-paid-was-told-to-retry.md) | fixed |
| sessions | [A procedure across databases compared a merchant's enum as text](bug-a-procedure-took-an-enum-for-text.md) | fixed |
| sessions | [A query that asked about its session forgot its database](bug-a-query-of-its-session-forgot-its-database.md) | fixed |
| sessions | [An error that a function raised as 55P03 was not checked at COMMIT](bug-a-raised-lock-error-was-not-checked-at-commit.md) | fixed |
| sessions | [A statement that got 40001 kept its locks after ROLLBACK TO](bug-a-refused-statement-kept-its-locks.md) | fixed |
| sessions | [A transaction that ran again waited behind the writers that were waiting for it](bug-a-rerun-waited-behind-its-own-waiters.md) | fixed |
| sessions | [A revised answer disagreed with a list of databases](bug-a-revised-answer-disagreed-with-a-list.md) | fixed |
| sessions | [A portal that was read between two writes stopped its node](bug-a-revised-portal-stopped-its-node.md) | fixed |
| sessions | [A role could not store `bucketbound.answers`](bug-a-role-could-not-store-its-way-of-answering.md) | fixed |
| sessions | [Setting the search path to NULL succeeded, and kept the last merchant](bug-a-search-path-of-null-kept-the-last-merchant.md) | fixed |
| sessions | [A session could set a sequence after it had lost its advisory lock](bug-a-setval-outlived-its-lock.md) | fixed |
| sessions | [A stream failed if it read on during a takeover](bug-a-stream-failed-during-a-takeover.md) | fixed |
| sessions | [A query committed its first part, and then reported a syntax error](bug-a-syntax-error-came-after-a-commit.md) | fixed |
| sessions | [A table is redefined under its session's cursor](bug-a-table-is-redefined-under-a-cursor.md) | fixed |
| sessions | [A wait for an advisory lock never ended after its node was replaced](bug-a-wait-for-an-advisory-lock-never-ended.md) | fixed |
| sessions | [A write that lost its thread twice was refused for a change of owner](bug-a-write-that-lost-its-thread-blamed-a-move.md) | fixed |
| sessions | [A wrong guess of the search path came back at every try](bug-a-wrong-guess-of-the-path-came-back.md) | fixed |
| sessions | [An empty file passed `HEADER MATCH`, and a misspelt setting was accepted](bug-an-empty-file-and-a-misspelt-setting-passed.md) | fixed |
| sessions | [An id from before a question was given again](bug-an-id-before-a-question-was-given-again.md) | fixed |
| sessions | [An application's setting is NULL once it is undone](bug-an-undone-setting-was-null.md) | fixed |
| sessions | [The answers of a first run came with 40003](bug-answers-of-a-first-run-came-with-40003.md) | fixed |
| sessions | [Deferred triggers and resumed procedures saw an earlier session](bug-commit-fired-triggers-in-a-stale-session.md) | fixed |
| sessions | [COPY reported success and stored other rows than its file held](bug-copy-drops-rows.md) | fixed |
| sessions | [COPY passed over a header without reading it](bug-copy-passed-over-a-header-unread.md) | fixed |
| sessions | [`currval` was stale after a failed COMMIT](bug-currval-was-stale-after-a-failed-commit.md) | fixed |
| sessions | [One merchant's cursors filled the cache's disk](bug-cursors-filled-the-cache-disk.md) | fixed |
| sessions | [Debezium's incremental snapshot skipped a busy table](bug-debezium-skipped-a-busy-table.md) | fixed |
| sessions | [Debezium's incremental snapshot ends at a failover](bug-debeziums-snapshot-ends-at-a-failover.md) | fixed |
| sessions | [Deferred triggers warned nobody](bug-deferred-triggers-warned-nobody.md) | fixed |
| sessions | [An error followed ParseComplete and BindComplete](bug-error-followed-bind-complete.md) | fixed |
| sessions | [One merchant's listeners stalled its neighbours](bug-listeners-stalled-a-neighbour.md) | fixed |
| sessions | [An advisory lock stayed with a session that could never release it](bug-lock-is-held-for-ever.md) | fixed |
| sessions | [An advisory lock was taken from a session on a node that had just joined](bug-lock-is-taken-from-a-new-node.md) | fixed |
| sessions | [A session went on without its advisory lock or its temporary tables](bug-lost-hold-goes-unnoticed.md) | fixed |
| sessions | [MOVE and a CALL across databases outlasted statement_timeout](bug-move-and-call-outlasted-their-timeout.md) | fixed |
| sessions | [Questions about idle pins could wait for a listing without end](bug-questions-about-pins-waited-for-a-listing.md) | fixed |
| sessions | [A refused COMMIT left its block open without its writes](bug-refused-commit-keeps-its-block.md) | fixed |
| sessions | [A transaction that ran again could go unanswered for a minute](bug-reruns-had-no-deadline.md) | fixed |
| sessions | [Reruns on a busy database wait over 10 s for an answer](bug-reruns-queue-for-ten-seconds.md) | fixed |
| sessions | [`RESET ROLE` came too late for a deferred trigger](bug-reset-role-came-too-late-for-a-deferred-trigger.md) | fixed |
| sessions | [RETURNING locks nothing before an advisory lock in a first query](bug-returning-in-a-first-query-locks-nothing.md) | fixed |
| sessions | [RETURNING locked nothing in a pipeline after an unnamed COMMIT](bug-returning-locked-nothing-after-an-unnamed-commit.md) | fixed |
| sessions | [`RETURNING` takes no lock before a COMMIT that is never reached](bug-returning-takes-no-lock-before-an-unreached-commit.md) | fixed |
| sessions | [`RETURNING` took no lock after COMMIT AND CHAIN](bug-returning-took-no-lock-after-a-chain.md) | fixed |
| sessions | [ROLLBACK TO dropped writes from before its savepoint](bug-rollback-to-dropped-earlier-writes.md) | fixed |
| sessions | [The end of a session dropped a lasting schema](bug-session-drops-another-schema.md) | fixed |
| sessions | [SKIP LOCKED gave two workers the same job](bug-skip-locked-gave-two-workers-one-job.md) | fixed |
| sessions | [A COPY, a slow write and a key to a partition passed locks](bug-slow-writes-passed-locks.md) | fixed |
| sessions | [The manual's retry loop paid twice](bug-the-manuals-loop-paid-twice.md) | fixed |
| sessions | [A read outlasted its timeout while the bucket was silent](bug-timeout-waited-for-the-bucket.md) | fixed |
| sessions | [UNLISTEN lost a session's own notifications](bug-unlisten-lost-a-sessions-own-notifications.md) | fixed |
| sessions | [One merchant's unread feeds filled a node's memory](bug-unread-feeds-filled-a-nodes-memory.md) | fixed |
| security | [A copy took a round trip for each role that its template names](bug-a-copy-took-a-round-trip-for-each-role.md) | fixed |
| security | [A damaged database stopped every DROP ROLE](bug-a-damaged-database-stopped-every-drop-role.md) | fixed |
| security | [A tenant that had given its memory back could still lose its sessions](bug-a-debtor-paid-twice.md) | fixed |
| security | [A definer function used its caller's schema](bug-a-definer-used-its-callers-schema.md) | fixed |
| security | [A definer function's cursor is read as its owner](bug-a-definers-cursor-is-read-as-its-owner.md) | fixed |
| security | [A disabled role kept its sessions on a node that could not read the roles](bug-a-disabled-role-kept-its-sessions.md) | fixed |
| security | [A domain's check showed hidden rows of the past](bug-a-domain-showed-hidden-rows-of-the-past.md) | fixed |
| security | [A dozen tenants could take a whole pool of memory](bug-a-dozen-tenants-took-a-pool.md) | fixed |
| security | [A drop that is sent whole can conflict with a cluster's first role](bug-a-drop-conflicts-with-the-first-role.md) | fixed |
| security | [A merchant could search for a schema with another's fingerprint](bug-a-fingerprint-could-be-forged.md) | fixed |
| security | [A first role that was rolled back made later grants fail](bug-a-first-role-that-was-rolled-back.md) | fixed |
| security | [A reader of a fleet table outlasted a new policy](bug-a-fleet-reader-outlasted-a-new-policy.md) | fixed |
| security | [A forged number from a peer overflowed](bug-a-forged-number-overflowed.md) | fixed |
| security | [A grant of SELECT, INSERT, UPDATE and DELETE let a role drop tables](bug-a-grant-gave-more-than-it-named.md) | fixed |
| security | [A grant on a database lifted row security](bug-a-grant-on-a-database-lifted-row-security.md) | fixed |
| security | [A grant on a mistyped name waited for the next merchant](bug-a-grant-waited-for-the-next-merchant.md) | fixed |
| security | [A merchant's view or function could lend a superuser's rights](bug-a-merchant-borrowed-a-superusers-rights.md) | fixed |
| security | [A merchant learnt names that the platform's statement had brought](bug-a-merchant-learnt-the-platforms-names.md) | fixed |
| security | [A merchant's code reached hidden rows by ways that the list of suspects lacked](bug-a-merchants-code-had-ways-that-no-list-named.md) | fixed |
| security | [A merchant's code ran with the platform's rights, and showed it hidden rows](bug-a-merchants-code-ran-with-the-platforms-rights.md) | fixed |
| security | [A merchant's trigger replaced the platform's cursor](bug-a-merchants-trigger-replaced-the-platforms-cursor.md) | fixed |
| security | [A role that may read a database could not dump it](bug-a-reader-could-not-dump.md) | fixed |
| security | [A reader slowed and filled a shared database with advisory locks](bug-a-reader-filled-a-shared-database-with-locks.md) | fixed |
| security | [A reader of the bucket could write through a peer port](bug-a-reader-of-the-bucket-could-write.md) | fixed |
| security | [A role that may only read took the turns of a merchant's writers](bug-a-reader-took-the-writers-turns.md) | fixed |
| security | [A reader wrote after SET ROLE](bug-a-reader-wrote-after-set-role.md) | fixed |
| security | [A revoke could take 30 s](bug-a-revoke-could-take-thirty-seconds.md) | fixed |
| security | [A revoked role set a sequence](bug-a-revoked-role-set-a-sequence.md) | fixed |
| security | [A role paid for the platform's work on a database of its name](bug-a-role-paid-for-a-database-of-its-name.md) | fixed |
| security | [An open session kept a revoked group](bug-a-session-kept-a-revoked-group.md) | fixed |
| security | [A slot passed to a dropped role's namesake](bug-a-slot-passed-to-a-namesake.md) | fixed |
| security | [A standby checked one moment's rows against another moment's roles](bug-a-standby-mixed-roles-and-rows-of-two-moments.md) | fixed |
| security | [A statement that read no table escaped its database's limits](bug-a-statement-without-tables-escaped-its-limits.md) | fixed |
| security | [A supplied verifier can show that its role exists](bug-a-supplied-verifier-shows-its-role.md) | fixed |
| security | [An export held temporary tables, and rows that never committed](bug-an-export-held-other-sessions-rows.md) | fixed |
| security | [An imported trigger lent the importer's rights](bug-an-imported-trigger-lent-the-importers-rights.md) | fixed |
| security | [An open transaction read on after a revoke](bug-an-open-transaction-read-on-after-a-revoke.md) | fixed |
| security | [Any definition gave its role every enum](bug-any-definition-took-every-type.md) | fixed |
| security | [CONNECT was enough to hear every notification](bug-connect-was-enough-to-hear.md) | fixed |
| security | [Definitions passed by the check of rights](bug-definitions-passed-by-the-check-of-rights.md) | fixed |
| security | [DROP OWNED left a role its grant on the database](bug-drop-owned-left-the-grant.md) | fixed |
| security | [DROP ROLE orphans objects, privileges and policies](bug-drop-role-orphaned-objects.md) | fixed |
| security | [Each brought table had a timeout of its own](bug-each-brought-table-had-a-timeout-of-its-own.md) | fixed |
| security | [Grants that 0.1.0 took began to fail](bug-grants-of-the-first-release-failed.md) | fixed |
| security | [`import` bound names in `public` to the merchant's own objects](bug-import-gave-names-in-public-to-the-merchant.md) | fixed |
| security | [`import` refreshed a materialized view past row security](bug-import-refreshed-a-view-past-row-security.md) | fixed |
| security | [Limits were lifted by rights that were given elsewhere](bug-limits-were-lifted-from-elsewhere.md) | fixed |
| security | [Lost rights were used while the roles could not be read](bug-lost-rights-were-used-while-the-roles-were-out.md) | fixed |
| security | [One session could take gigabytes that nothing counted](bug-memory-that-nothing-counts.md) | fixed |
| security | [Views and functions lent rights that nobody had given them](bug-objects-lent-rights-that-nobody-gave.md) | fixed |
| security | [An open transaction paid too little for its pages](bug-open-transactions-paid-too-little.md) | fixed |
| security | [Any session could read and change another's temporary tables](bug-others-temporary-tables.md) | fixed |
| security | [A parent's owner altered another role's partition, and a superuser owned nothing](bug-owners-of-partitions-and-superusers.md) | fixed |
| security | [Row security on one table closed the past of all](bug-row-security-closed-the-past-of-other-tables.md) | fixed |
| security | [The audit log lost lines if a node died, or nobody read it](bug-the-audit-log-lost-lines.md) | fixed |
| security | [The feed sent rows that row security had always hidden](bug-the-feed-sent-rows-that-were-never-visible.md) | fixed |
| security | [The owner of a table from 0.2.0 was guessed](bug-the-owner-of-an-old-table-was-guessed.md) | fixed |
| security | [The platform's prepared statements were counted nowhere](bug-the-platforms-prepared-statements-were-unbounded.md) | fixed |
| security | [The session judged some definitions, and logged only those](bug-the-session-judged-some-definitions.md) | fixed |
| security | [The slow log showed the value of a function's setting](bug-the-slow-log-showed-a-functions-setting.md) | fixed |
| security | [Two roles could take every seat, the platform's too](bug-two-roles-took-every-seat.md) | fixed |
| operations | [A backlog was too large to follow](bug-a-backlog-was-too-large-to-follow.md) | fixed |
| operations | [A backup gave up while nodes restarted](bug-a-backup-gave-up-while-nodes-restarted.md) | fixed |
| operations | [A backup across `upgrade --finish` kept the older format](bug-a-backup-kept-the-older-format.md) | fixed |
| operations | [A repeated backup passed, though its target had lost objects](bug-a-backup-trusted-its-target.md) | fixed |
| operations | [A canary revoked a role's grants on every database](bug-a-canary-revoked-a-role-everywhere.md) | fixed |
| operations | [A command could crash as it ended](bug-a-command-crashed-as-it-ended.md) | fixed |
| operations | [A consumer that had lost commits went on at the promoted standby](bug-a-consumer-of-lost-commits-went-on.md) | fixed |
| operations | [`import --follow` showed half a payment, in two ways](bug-a-follower-showed-half-a-payment.md) | fixed |
| operations | [A follower stopped at a bulk update](bug-a-follower-stopped-at-a-bulk-update.md) | fixed |
| operations | [A grant on a column stopped an import's cutover](bug-a-grant-on-a-column-stopped-an-import.md) | fixed |
| operations | [A hung cache disk kept a node from starting](bug-a-hung-disk-kept-a-node-from-starting.md) | fixed |
| operations | [`migrate` could build a large index and leave no line in the ledger](bug-a-large-migration-left-no-line.md) | fixed |
| operations | [A lost `cluster/format` finished an upgrade](bug-a-lost-format-finished-an-upgrade.md) | fixed |
| operations | [A merchant's own ledger had a file applied twice](bug-a-merchants-ledger-had-a-file-applied-twice.md) | fixed |
| operations | [A node claimed a backup, and then refused it](bug-a-node-claimed-a-backup-and-then-refused-it.md) | fixed |
| operations | [A remark in a Down half began an Up half](bug-a-remark-in-a-down-half-began-an-up-half.md) | fixed |
| operations | [After a change of key, `ship` neither shipped nor exited](bug-a-shipper-never-learnt-a-new-key.md) | fixed |
| operations | [A standby gave old answers with no error](bug-a-standby-answered-from-before-its-mark.md) | fixed |
| operations | [A standby kept a retention that its primary had taken back](bug-a-standby-kept-a-retention-that-was-taken-back.md) | fixed |
| operations | [An export renamed tables and columns that have capitals](bug-an-export-renamed-tables-and-columns.md) | fixed |
| operations | [An exported partitioned table was empty](bug-an-exported-partitioned-table-was-empty.md) | fixed |
| operations | [An interrupted promotion shut the other standbys out](bug-an-interrupted-promotion-shut-the-others-out.md) | fixed |
| operations | [The billing example reported "insufficient funds" for an invoice that was then paid](bug-billing-example-forgets-a-doubt.md) | fixed |
| operations | [One damaged database stopped `query`, `migrate` and `backup` for every merchant](bug-damaged-database-stops-the-tools.md) | fixed |
| operations | [`import` left a function's path behind, and refreshed views in UTC](bug-import-changed-a-path-and-a-zone.md) | fixed |
| operations | [`import` changed what views and functions gave](bug-import-changed-what-views-and-functions-gave.md) | fixed |
| operations | [`import --follow` cut over after an alteration that changed rows](bug-import-cut-over-after-an-alteration.md) | fixed |
| operations | [`import --follow` cut over without a late commit](bug-import-cut-over-without-a-late-commit.md) | fixed |
| operations | [`import` judged checks again](bug-import-judges-checks-again.md) | fixed |
| operations | [`import` kept a merchant that the source no longer had](bug-import-kept-a-merchant-that-was-gone.md) | fixed |
| operations | [`import` lost a partition that was in another schema](bug-import-lost-a-partition-in-another-schema.md) | fixed |
| operations | [Following missed changes that leave no row in the source's log](bug-import-missed-changes-without-rows.md) | fixed |
| operations | [`import --follow` reported late writes that there had not been](bug-import-reported-late-writes-that-were-not.md) | fixed |
| operations | [`import --follow` skipped changes on a restored cluster](bug-import-skipped-changes-after-a-restore.md) | fixed |
| operations | [`import --follow` stopped for good at ordinary changes](bug-import-stopped-at-ordinary-changes.md) | fixed |
| operations | [`migrate` guessed where a file's undoing began](bug-migrate-guessed-at-markers.md) | fixed |
| operations | [`migrate` exited with 0 although a database lacked a file](bug-migrate-misses-a-replaced-database.md) | fixed |
| operations | [`migrate` ran the Down half of a file](bug-migrate-ran-the-down-half.md) | fixed |
| operations | [`migrate` refused a folder that 0.1.0 had applied](bug-migrate-refused-an-applied-folder.md) | fixed |
| operations | [Nodes of 0.1.0 and later ones stopped each other](bug-nodes-of-two-builds-stopped-each-other.md) | fixed |
| operations | [One damaged database stopped the whole standby](bug-one-damaged-database-stopped-the-standby.md) | fixed |
| operations | [After a forced promotion the old primary took writes without end](bug-only-ship-fenced-the-old-primary.md) | fixed |
| operations | [Only the first node in line tried to fence an old primary](bug-only-the-first-node-fenced.md) | fixed |
| operations | [`migrate` and `query` did not wait for a cluster that was away when they started](bug-patience-began-after-the-first-login.md) | fixed |
| operations | [`query` read another table than the statement meant in its database](bug-query-reads-another-table.md) | fixed |
| operations | [After a forced promotion, consumers skipped commits or kept lost ones](bug-slots-went-on-after-a-forced-promotion.md) | fixed |
| operations | [A new cluster key ended backups to the old target](bug-small-faults-of-the-tools-and-connectors.md) | fixed |
| operations | [Two standbys of one name were both promoted](bug-standbys-of-one-name-were-both-promoted.md) | fixed |
| operations | [pg_stat_statements dropped most calls](bug-statement-counts-were-short.md) | fixed |
| operations | [`migrate --status` compared the table that `import` leaves](bug-status-compared-what-import-leaves.md) | fixed |
| operations | [The quickstart failed if it was followed in order](bug-the-quickstart-failed-in-order.md) | fixed |
| operations | [`export` left out acknowledged commits or never ended, and `verify` refused a copy](bug-tools-mistake-a-running-cluster.md) | fixed |
| operations | [Two copies of `migrate` ran a `CONCURRENTLY` file twice](bug-two-migrates-built-an-index-twice.md) | fixed |
| operations | [Two standbys of one primary were both promoted](bug-two-standbys-both-took-writes.md) | fixed |
| operations | [`upgrade --finish` raised the format of a backup](bug-upgrade-finish-changed-a-backup.md) | fixed |
| operations | [After an upgrade, verify called a sound segment damaged](bug-verify-called-a-segment-damaged-after-an-upgrade.md) | fixed |
| operations | [`verify` failed for history that nobody could read](bug-verify-missed-history-that-nobody-could-read.md) | fixed |
| speed | [A busy role that fell into debt never got out, and drivers put it there](bug-a-busy-role-never-left-its-debt.md) | fixed |
| speed | [A late alarm woke a sleeping thread](bug-a-late-alarm-woke-a-sleeping-thread.md) | fixed |
| speed | [Some writes of a saturated database waited for five seconds](bug-some-writes-of-a-saturated-database-wait.md) | fixed |
| speed | [A node with more than two threads left a request unanswered for 30 s or more](bug-standby-strands-a-request.md) | fixed |
| testing | [The storms' limit fell from 30 s to 20 when one of two faults ended](bug-a-fault-that-ended-shortened-the-limit.md) | fixed |
| testing | [The check of memory measured whatever had a killed node's process id](bug-a-killed-nodes-number-was-measured.md) | fixed |
| testing | [A late copy of a PUT failed the test of the bucket's contract](bug-a-late-put-failed-the-contracts-test.md) | fixed |
| testing | [A storm made a split that it did not declare](bug-a-storm-made-a-split-that-it-did-not-declare.md) | fixed |
| testing | [A storm split the cluster without telling its checker](bug-a-storm-split-the-cluster-without-saying-so.md) | fixed |
| testing | [A story took the wait behind a rerun for a lock that a panic had kept](bug-a-story-timed-writes-behind-a-rerun.md) | fixed |
| testing | [A watch channel kept seeds from replaying](bug-a-watch-channel-broke-replay.md) | fixed |
| testing | [Regression scripts raced for one role](bug-regression-scripts-raced-for-a-role.md) | fixed |
| testing | [The comparisons with PostgreSQL passed requests that differed](bug-the-comparisons-passed-differences.md) | fixed |
| testing | [The judge hid a deliberate mistake](bug-the-judge-hid-a-mistake.md) | fixed |
| testing | [The long storm missed a time limit on one fresh seed in 16,000](bug-the-long-storm-failed-on-fresh-seeds.md) | fixed |
| testing | [The scene `backlog` left the honest load too little link to run at all](bug-the-scene-backlog-starved-its-own-load.md) | fixed |
| testing | [The simulator was kinder than the promises](bug-the-simulator-was-kinder-than-the-promises.md) | fixed |
| testing | [Two checks of rights had grown weaker](bug-two-checks-of-rights-had-grown-weaker.md) | fixed |
| testing | [Two fixes hid two deliberate mistakes](bug-two-fixes-hid-two-mistakes.md) | fixed |
| testing | [Two tests failed on the fixed build for mistakes of their own](bug-two-tests-misjudged-the-fixes.md) | fixed |
| release | [A fleet query hung during an upgrade from format 14](bug-a-fleet-query-hung-during-an-upgrade.md) | fixed |
| release | [Two releases had one version](bug-two-releases-had-one-version.md) | fixed |

## Checks and measurements

| Area | Entry | Status |
|---|---|---|
| committing | [An attack on the new core](attacking-the-core.md) | done |
| committing | [Deadlocks without a cycle in a record of payments](deadlocks-without-a-cycle-in-a-record.md) | done |
| failover | [Outages that single runs have shown](outages-that-runs-have-shown.md) | done |
| failover | [A second reading of the quicker seals](second-reading-the-quicker-seals.md) | done |
| failover | [Looking for the half-speed restart in the simulator](the-slow-restart-in-the-simulator.md) | done |
| sql | [A second look at SQL answers](a-second-look-at-answers.md) | done |
| sql | [Thirty-five applications](thirty-five-applications.md) | done |
| sessions | [A second look at connections, sequences and types](a-second-look-at-the-edges.md) | done |
| sessions | [Debezium's incremental snapshot ends with its connection](bug-debeziums-snapshot-ends-with-its-connection.md) | done |
| security | [A feed's backlog is judged by the row security of its time](a-feeds-backlog-and-row-security.md) | done |
| security | [The check of rights, streams and sorted loads](the-check-of-rights-and-streams.md) | done |
| speed | [Whether one late database still takes the clients' pool](a-late-database-and-the-pool.md) | done |
| speed | [Batches, merged writes, patches and GETs, beside 0.2.0](batches-merges-and-gets-beside-the-release.md) | done |
| speed | [Benchmarks of earlier builds](earlier-benchmarks.md) | done |
| speed | [Figures of earlier builds](figures-of-earlier-builds.md) | done |
| speed | [The manual's figures, from one build](figures-of-one-build.md) | done |
| speed | [What lanes, plans and carried batches gain together](lanes-plans-and-carrying-together.md) | done |
| speed | [Month-end on unsteady machines, beside a probe](month-end-beside-a-probe.md) | done |
| speed | [Month-end in format 14 is no slower](month-end-in-format-14.md) | done |
| speed | [Month-end on 200 nodes, and where a restart of them all waits](month-end-on-200-nodes.md) | done |
| speed | [Month-end on 200 nodes over 4 TB](month-end-over-4-tb.md) | done |
| speed | [Runs with large data, overload and restarts](runs-at-scale.md) | done |
| speed | [Month-end on one machine: the highest rate, latency and cost](runs-on-one-machine.md) | done |
| speed | [Runs on separate machines](runs-on-separate-machines.md) | done |
| speed | [Steady owners on sixteen machines](steady-owners-on-sixteen-machines.md) | done |
| speed | [Every run of `suite`: hard cases, and PostgreSQL](suite.md) | done |
| speed | [Format 12's figures beside 0.1.0](the-figures-of-format-12.md) | done |
| speed | [The map and plain requests, beside 0.2.0](the-map-and-plain-requests-beside-the-release.md) | done |
| speed | [What the fixes at the edges cost the month-end run](what-the-edge-fixes-cost.md) | done |
| speed | [What the fixes since a3d88760 cost](what-the-fixes-cost.md) | done |
| speed | [What the fixes of format 15 cost the month-end](what-the-fixes-of-format-15-cost.md) | done |
| speed | [Where the time goes at the full size](where-the-time-goes.md) | done |
| testing | [One storm crosses packs, copies, cancels, closing, damage and a short retention](a-storm-of-everything-that-deletes.md) | done |
| testing | [Bugs found by the fault tests](bugs-found.md) | done |
| testing | [Other instances of the losses and wrong answers that were fixed](check-other-instances-of-the-losses-and-wrong-answers.md) | done |
| testing | [The audit accepts a deadlock only with its cycle](deadlocks-in-the-audit.md) | done |
| testing | [What failed once packs, the feed and the cure for waves were together](four-tests-after-the-feed-and-the-waves.md) | done |
| testing | [An independent check](independent-check.md) | done |
| testing | [Reading the differences in PostgreSQL's regression scripts](reading-the-regression-scripts.md) | done |
| testing | [Four reproductions had ceased to hit what they aimed at](reproductions-that-missed-their-aim.md) | done |
| testing | [A second reading of the fixes for constants, `lag`, types' oids and joined names](second-reading-constants-and-types.md) | done |
| testing | [A second reading of the fixes for crashes, the tools, `now()` and the listed differences](second-reading-crashes-and-tools.md) | done |
| testing | [A second reading of every old test that was changed, and of the promises](second-reading-every-changed-test.md) | done |
| testing | [A second reading of the fixes for lost objects and erasure that came with format 11](second-reading-format-11.md) | done |
| testing | [A second reading of the fixes for stalls, judges and sealed terms](second-reading-liveness.md) | done |
| testing | [A second reading of purges, and of the fixes for lost objects](second-reading-losses-and-purges.md) | done |
| testing | [A second reading of moved tables, seats, guests and the timed tests](second-reading-moves-and-timed-tests.md) | done |
| testing | [A second reading of the fixes to names, and of the stricter comparisons](second-reading-names-and-comparisons.md) | done |
| testing | [A second reading of the fixes to names](second-reading-names.md) | done |
| testing | [A second reading of the tests that changed with the fixes of outages](second-reading-outages-and-spares.md) | done |
| testing | [A second reading of reruns, and of how a node is shared](second-reading-reruns-and-sharing.md) | done |
| testing | [A second reading of the fixes for sessions](second-reading-sessions.md) | done |
| testing | [A second reading of the tests that changed with shared locks and priced moves](second-reading-shared-locks-and-cold-moves.md) | done |
| testing | [A second reading of the tests for sick nodes and restarts](second-reading-sick-nodes-and-restarts.md) | done |
| testing | [A second reading of the fixes for lost, damaged and stray objects](second-reading-storage.md) | done |
| testing | [A second reading of the last changes after format 11](second-reading-the-last-test-changes.md) | done |
| testing | [A second reading of a replaced story, a seed left open, and three late fixes](second-reading-the-last-two-failures.md) | done |
| testing | [A second reading of the translator's fixes](second-reading-the-translator.md) | done |
| testing | [A second reading of the fixes for `BETWEEN`, ordered aggregates and numbers that name a merchant](second-reading-three-slips.md) | done |
| testing | [A second reading of the fixes for time, narrow links and restarts](second-reading-time-and-restarts.md) | done |
| testing | [Tests that had followed the code](tests-that-had-followed-the-code.md) | done |
| testing | [Tests that passed by luck](tests-that-passed-by-luck.md) | done |
| testing | [The audit, after the protocol changed](the-audit-after-the-new-protocol.md) | done |
| testing | [The check after format 11](the-check-after-format-11.md) | done |
| testing | [The check after the fixes at the edges](the-check-after-the-edge-fixes.md) | done |
| testing | [The check after the harder fixes](the-check-after-the-harder-fixes.md) | done |
| testing | [The check of shared databases, provisional answers and the fence](the-check-of-copies-provisional-answers-and-the-fence.md) | done |
| testing | [A check of groups, the judge, row locks and stored code](the-check-of-groups-the-judge-and-locks.md) | done |
| testing | [A check of import, partitions, procedures and the scheduler](the-check-of-import-partitions-and-the-scheduler.md) | done |
| testing | [The check of packs, the change feed and upgrades](the-check-of-packs-the-feed-and-upgrades.md) | done |
| testing | [The check of shared locks, a merchant's code and a standby's successor](the-check-of-shared-locks-rights-and-successors.md) | done |
| testing | [The check of stored code's session, damaged packs and the one deadline](the-check-of-stored-code-and-damaged-packs.md) | done |
| testing | [The check of upgrades, wrong clocks and foreign keys](the-check-of-upgrades-clocks-and-foreign-keys.md) | done |
| testing | [The last check](the-last-check.md) | done |
