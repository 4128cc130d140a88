# One lease and one directory for each group of databases

Kind: decision. Area: ownership. Status: current.

## The problem

Each database had its own lease and witness, and a takeover listed its manifests. Reclaiming 40,000 took over 120,000 PUTs and LISTs, and left 80,000 objects
for ever. `pg_database` took over every database: 38 s for 40,000, and a timeout for 120,000. Every truncation point had every name that its node held.

## What was built

Names hash into 4,096 groups. A group's directory has its holder, and for each name a snapshot, a summary of it, and the sealed logs with later entries.
`protocol/src/ownership/mod.rs` has the rules, and `models/groups.py` checks them against nine broken variants. The design was reasoned out first, and the model was written
after the first version of the code, not before it. It found nothing new.

| Question | Chosen | Rejected, on paper only |
|---|---|---|
| Is the lease an object of its own? | No: it is the epoch's first directory, and its witness is the second copy. Two PUTs | A small lease and two directories: three PUTs and a LIST are 16,384 requests for all groups |
| Are both copies sent at once? | A lease's are not. The witness follows, beside the first write | Two claimants can each win one copy, and a reader cannot tell that from a lost lease that was claimed again |
| Is CREATE DATABASE only a log entry? | No: the name is filed first, at two PUTs as before | With one damaged log, nobody could say which names exist. `pg_database` and every backup would have to fail, or silently leave a database out |
| How does a successor find the snapshot? | From the directory and the sealed log. Expiry and the collection of logs wait for a truncation point that names it | A LIST for each database |
| When may a point stop naming a snapshot? | Once a directory has it. The point keeps that revision's number, a byte or two for a group | Listing the directory again after every seal: a round trip and 4,096 LISTs more |
| How is an old bucket converted? | A stop after each database's last lease, and directories whose records say to read those leases at the first opening | Reading them during the conversion: one damaged lease would stop the upgrade, or be frozen into a record |

A snapshot that no point has named is now simply not used. Four tests that damaged a snapshot just after it was written therefore got the right rows from the log in place of an error. They now wait for the point.

## Reading directories ahead

With one database in a group, a takeover has two more steps than it had: LIST and GET of the directory. So a node reads the directories of a dead node's busy groups as soon as it has
that node's log. My first guess was that this should be gentle. `a_pool_of_connections_does_not_all_queue_for_takeovers`, which allows 3,000 refusals over ten seeds on a narrow link, then failed with 3,118.
On one later build, on the simulator's clock:

| Reading ahead | Refused |
|---|---|
| None | 3,962 |
| 16 at once, in the background class | 2,633 |
| 16, recovery class | 2,527 |
| 16, takeover class | 1,968 |
| 128, recovery class | 1,949 |
| 128, takeover class (chosen) | 1,755 |

## Two bugs that a second reader found before it landed

- **The conversion lost acknowledged commits.** It waited for old heartbeats to stand still, and only if there were databases. An old node that was paused, or had none yet, then created databases that no
  directory named. Sealing its log would not do, since it starts a new incarnation. But it reads the retention before it serves a new name, so the conversion now first stores two retention records that it cannot read.
- **A giver went on filing** while its handover's lease was slow. If the group came back and the node died, its log relied on a revision that did not exist, and the group was refused for good.

## Deliberate mistakes that changed

`one-point-first` went with its rule, since no snapshot is chosen by listing. `snapshot-before-point` and `stale-directory` drop what replaces it. `no-confirm` must now also drop the wait for a point, which stops a deposed
owner by itself. `inherited-snapshot` is caught only by its test, because no successor picks a rival's snapshot. `missing-is-end` needs a lost segment, because a log can no longer be collected under a successor.

## Killing the conversion

Builds of formats 9, 10 and 11 each stored 300 databases, with a payment between each two neighbours, and were killed. Two new nodes were then started and killed six times, from early in the stops to late in the witnesses.
Afterwards every row was there, also after another restart, and `verify` found nothing wrong.

## What is not built

- **A database with entries in a sealed log** is opened to be listed, since an entry does not say whether it creates or drops.

[A million databases](a-million-databases.md) and [packs](packs.md) go on from here.
