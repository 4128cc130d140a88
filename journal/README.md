# Journal

One entry for each decision: the problem, what we tried and measured, and what we got wrong.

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

## Committing

- [An answer waits for two things, and shards keep no lists of waiters](tickets.md)
- [Answers need a proof, and `pg_database` joins the order](proven-answers.md)
- [A log that acknowledges out of order, and reads that do not wait for the tip](out-of-order-log.md)
- [Splitting the node into parts](splitting-the-node.md)
- [Releasing a lock at the prepare, not at the verdict](early-release.md)
- [Deciding a chain of payments at once](chains-of-verdicts.md)
- [The owner says how busy a shard is, and everyone locks in that order](lock-order.md)
- [A lock that outlives its version runs again](waves-of-aborts.md)
- [A verdict that its coordinator has in hand is not forced](forcing-storms.md)
- [One decision log, in place of chained records](one-decision-log.md)
- [Transactions that fight over a row take turns](turns.md)
- [A joint snapshot asks the sequencer, and takes no lock](snapshots-without-locks.md)
- [Leased reads, and a takeover that waits only for those who used them](leased-reads.md)
- [A batch reserves its sequence values at once, and each statement has its own timeout](batches-and-timeouts.md)
- [A transaction across databases that was refused for 60 s](cold-parts.md)
- [An attack on the new core](attacking-the-core.md)

## Taking over

- [One node winds a dead log up for everyone](winding-up-a-log.md)
- [Recovering while the claim is made](cold-takeovers.md)
- [A takeover in one round trip](takeover-in-one-round-trip.md)
- [Restarting over real data: shorter logs, longer rationing, and scarce connections](restarting-over-real-data.md)
- [Where a mass restart waits: whole frames, idle connections, and uploads to a slow server](where-a-restart-waits.md)
- [How many takeovers at once](many-takeovers-at-once.md)
- [A slow recovery must not make more work](recovering-on-a-weak-bucket.md)
- [A node is judged by its work, and by its peers](judged-by-its-work.md). It replaces the patience of the entry above
- [A second for bystanders, with room to spare](bystanders.md)
- [What the core could lose, and what it could not](a-smaller-core.md)
- [Two nodes that are cut from each other talk through a third](detours.md)
- [Refusals on account of a silent node: neither sooner nor paced](refusing-promptly.md)

## The bucket

- [Bad luck is not congestion](bad-luck-is-not-congestion.md): why lost requests went unhedged
- [Two windows, and no wait that a measurement can stretch](two-windows.md). It replaces the limits and the rules for repeats in the next entry
- [One scheduler for the bucket, and writers who wait for it](flow-control.md). It replaces the rules for resending below, and the throttles of "Taking over"
- [Large transactions go round the log](round-the-log.md)
- [When to send a request again](resending-overdue-requests.md)
- [The batch window, log depth and resends, against the bill](window-depth-and-resends.md)
- [Why deletes go a hundred keys at a time](deleting-in-small-batches.md)

## Pages

- [Images, and SQLite connections that belong to no database](images-and-shared-connections.md)
- [The layout of a snapshot](snapshot-layout.md)
- [First answers first: small manifests, single pages, and prefetching with what is left](first-answers-first.md)
- [Finding all of a transaction's missing pages in one run](scouting.md)
- [Spare root pages, in place of auto-vacuum](spare-root-pages.md)
- [When the busy rows exceed memory](beyond-memory.md)
- [Building an index that is larger than memory](large-indexes.md)
- [Collecting pages, and testing that it is safe](page-garbage.md)

## Designed, and not built

- [Reading the past: timestamps, retention, copies and backups](reading-the-past.md)
- [Copies that share pages, and backups of one moment](copies-and-backups.md)
- [Checking the past, and asking the whole fleet](checking-the-past.md)

## SQL and sessions

- [The client's node scans, and only the owner parses](scanning-without-parsing.md)
- [Plans and connections belong to a schema](plans-by-schema.md)
- [SQLite scans, joins, sorts and compares, and everything else calls back](what-sqlite-is-trusted-with.md)
- [SQLite finds the rows, and we change them](writes-one-row-at-a-time.md)
- [How a value is held in SQLite](storage-cells.md)
- [Sessions run ahead, and go back on an error](sessions-run-ahead.md)
- [A session never reads a message twice after a commit, and is held to a model](a-model-of-a-session.md)
- [A statement carries the types that it was given, and the owner checks them](statements-keep-their-types.md)
- [Planning without statistics](planning-without-statistics.md)
- [Round trips that savepoints and sequences did not need](needless-round-trips.md)
- [`nextval` and `setval` are never rolled back](sequences-outside-transactions.md)
- [A second look at connections, sequences and types](a-second-look-at-the-edges.md)
- [Enums, domains, functions and temporary tables, made of what was there](made-of-what-was-there.md)
- [Joins in a form that SQLite can index](joins-that-sqlite-can-index.md)
- [Holding our answers to a real PostgreSQL's](holding-answers-to-postgres.md)
- [Definitions, catalogs and names, held to PostgreSQL's](definitions-and-names.md)
- [Clauses that were ignored, and checks that PostgreSQL makes](checks-that-postgres-makes.md)
- [Advisory locks](advisory-locks.md)
- [Real schemas, and catalogs that tools can read](schemas-and-catalogs.md)
- [Dumping and restoring a table in slices](dumping-in-slices.md)
- [A second look at SQL answers: constants, collations, and the parts of a WITH](a-second-look-at-answers.md)
- [How often a volatile call is evaluated](volatile-calls.md)
- [Which refusals to remove first](fewer-refusals.md)

## Speed and scale

- [The first whole version, and where its time went](first-version.md)
- [The ceiling was set by stalls, not by CPU](stalls.md)
- [Where a transaction's CPU goes, and what did not save any](cpu-per-transaction.md)
- [What the safeguards cost, and what we won back](what-the-safeguards-cost.md)
- [Which shard gets a snapshot when memory is short](snapshots-under-pressure.md)
- [Transactions wait a little to share a write to a peer](gathering-peer-writes.md)
- [New work waits at the door, and not in the scheduler](overload.md)
- [Spare workers stand by, and what else was tried to make a transaction cheaper](workers-on-standby.md)
- [The ceiling on one machine is processor time, and it is spread thin](the-ceiling.md)
- [Counting memory where it really goes](memory-budget.md)
- [200 nodes on one machine](two-hundred-nodes-on-one-machine.md)
- [What changed when the nodes left one machine](separate-machines.md)
- [Pacing cannot buy 200 nodes a margin](pacing-thin-logs.md)
- [A busy database moves only if its node is strained](moving-for-load.md)

## Security and operations

- [Roles are rows, cached under one generation](roles-in-a-database.md)
- [A grant is for a database, not for its name](a-grant-is-for-one-database.md)
- [Rights outlast an outage of the roles](rights-outlast-an-outage.md)
- [The front door: strangers, dismissed roles and stored limits](the-front-door.md)
- [An account for every statement](an-account-for-every-statement.md)
- [Sharing a node among tenants](sharing-a-node.md)
- [Attacking the limits, and counting what a session keeps](attacking-the-limits.md)
- [One line for each tenant, and memory charged to whoever keeps it](one-line-for-each-tenant.md)
- [The deadline travels with the work, and cancelling follows the calls](deadlines-travel.md)
- [One deadline for a request, and one check for a link](one-deadline.md). It replaces [a bounded life for every request](overdue-requests.md)
- [TLS between nodes, with one raw key in the bucket](tls-between-nodes.md)
- [Watching a cluster, and restarting it in turn](watching-and-restarting.md)
- [`verify` and `export` write nothing to the bucket](verify-and-export.md)
- [Migrating 40,000 databases, with a ledger in each and no lock](migrating-the-fleet.md)

## Testing

- [Every bug that the fault tests found](bugs-found.md)
- [A checker that knows only what clients saw](history-checker.md)
- [Simulating the real node](simulation.md)
- [Deliberate mistakes, and corrected tests reviewed](testing-the-tests.md)
- [The mistakes live in a patched copy, not in the code that ships](mistakes-as-edits.md)
- [Faults on real processes](chaos.md)
- [Tests that passed by luck](tests-that-passed-by-luck.md)
- [Fuzzing peers and objects through real nodes](fuzzing-peers-and-objects.md)
- [A check of every promise, written from the documents alone](independent-check.md)
- [The promises checked again, and service timed while a fault lasts](the-audit-after-the-new-protocol.md)

## Measuring

- [The local bucket, and local clusters](local-bucket.md)
- [A bucket that is finite](finite-bucket.md)
- [A load generator that is cheap, honest, and checks every answer](load-generator.md)
- [Setting PostgreSQL up as a fair rival](postgres-as-a-rival.md)
- [Benchmarks of earlier builds](earlier-benchmarks.md)
