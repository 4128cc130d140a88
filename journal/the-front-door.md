# The front door: strangers, dismissed roles and stored limits

Kind: decision. Area: security. Status: current.

**Problem.** A review of `c31a4db` found that the salt shown for an unknown role came from the administrator's password, that
connections which never logged in could take every seat, that a role with NOLOGIN and a new password could go on writing and set its
password back, and that nothing could list or end a session. Limits also had to become settable for each role and database.

Figures marked *measured* are from a test build on a busy 32-core machine: `dev --nodes 4 -- --threads 2 --memory 512MiB` with a
password and the bucket at 20-80 ms, `bench --merchants 60 --rate 300 --connections 200` against it during the floods, and a psycopg
script for the rest. There were two runs, and a login figure under a flood is the median of only three. The other figures are arithmetic.
`cargo test --workspace --test operations door:: limits::` checks the behaviour, and not the speeds.

## How a node hears of a change

An idle session must end within 5 s, and an idle node should stay under one bucket request a second. It makes 0.94.

| Option | Cost | Why not |
|---|---|---|
| Read the roles every 2 s while a role is connected | Each read is confirmed by a log write: 0.5 more requests a second for each node | It breaks the idle budget, and a pool is always connected |
| The node that commits tells the others | Nothing when idle | It may die first, or not learn that it committed |
| **Ask the owner of `pg_access` for its version twice a second, and read only if that has changed** | Two peer messages a second for each node. *Measured:* 0.92 and 1.0 bucket requests a second, over 12 s with 300 idle sessions | Chosen |

The version is a hint, and no right rests on it: a role's login, and its requests once the copy is 4 s old, still wait for a confirmed
read. *Measured:* idle sessions closed at most 0.7 s after NOLOGIN committed, also just after the owner of the roles was paused or killed.

The hint solved a second problem. A database's limits must bind the administrator's pool too, and `ALTER DATABASE ... SET` must reach
its next login. A confirmed read for each login would have added a round trip, which for 15,000 connections opened 32 at a time is 40 s.
*Measured:* the administrator logs in in 6 ms, and a role in about 100 ms. While the owner of the roles is paused, the administrator's
first login takes 1 s and the later ones do not wait. The price is that those go by the settings last read.

One task makes all these reads. So strangers cause at most one read in flight for each node, where before each attempt made its own.
A table of changes replaced the single generation, so that one GRANT no longer makes every node read every connected role again.

**A mistake.** The first hint joined the tip's counter to the shard's epoch. A counter starts again in each epoch, and the tip keeps its
old epoch until the new owner first writes. So if each of two owners made one change, the second looked like none, and idle sessions on
other nodes stayed open. No test with steady nodes could see it. The script above did, when it killed a second owner.
`idle_sessions_are_ended_by_each_new_owner_of_the_roles` fails on that version.

## Setting the password back

No window can be made short enough, so the check is in the transaction. NOLOGIN and a reset replace the role's random identity, and a
role's own change requires the identity that logged in. The same comparison is what ends sessions.

## Slowing guessers without locking anyone out

A whole platform may come from one address, so a ban on an address or a role would hand any merchant a way to shut others out.
Delaying only the refusal does nothing either: a guesser takes 10 ms of silence for a no, and hangs up. So after failures the verdict is
late whether it is yes or no, by at most a second, and only for that role from that address.

| *Measured*, all from one address | Administrator | Another role | The role under attack |
|---|---|---|---|
| 100 connections guessing, which got 45 to 48 tries a second | 4-6 ms | 190-290 ms | 1.2 s |
| 3,000 silent connections, each replaced when closed | 2.0 s | 2.1 s | 3.0 s |

No honest login failed, and the month-end load's worst p99 stayed under 190 ms. Parallel guessing is bounded only by the lobby's 1,024
places. A queue for each role and address would bound it far lower, and would let the guesser fill that queue.

Evicting the oldest stranger at once, as the peer port does, would also evict a large pool that connects all together. So a place is
safe for a second, and until then newcomers wait in the kernel's queue. That is the 2 s in the table.

## Where a database's limits live

Inside the database they would be exact, and go with it. But the client's node needs the timeouts before it sends anything, and a
merchant has every right inside its own database. So they are rows in `pg_access`, each node keeps all of them, and each statement
carries its own to the owner. The administrator's ceiling and a role's own choice are separate rows, so no RESET can lift a ceiling.

`write_rate` keeps a debt in bytes and not a time, because writers differ in their rates. Had it kept "free again at", a role that chose
one byte a second would have shut the platform's payments out of its database. A waiting writer holds no lock and no place in any queue.

## `pg_stat_activity` runs where the client is

An operator needs it most when owners are stuck. So the client's node gathers the list, runs the query on an empty image, and sends
the signals only if the query succeeds. The price is that it cannot be joined to other tables. SQLite evaluates outputs before it sorts, so
`SELECT pg_terminate_backend(pid) ... ORDER BY ... LIMIT 1` would have ended every session. It is refused, like the same use of `nextval`.
