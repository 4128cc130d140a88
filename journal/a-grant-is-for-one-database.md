# A grant is for a database, not for its name

Kind: decision. Area: security. Status: current.

**Problem.** An outside review dropped a database, waited, and gave its name to another merchant. A request of the first merchant's that
had begun earlier read and zeroed the new one's balance 68 s after the DROP, and an open transaction committed an INSERT there. Rights were
checked once for each request, on the client's node, against a name. We had told operators to wait 4 s, which is how old a node's copy of the
roles can be. But a request has no longest duration, and COMMIT replays statements that were checked when they first ran.

The costs below are counted from the design, not measured. Only the last option was built.

| Option | Why not, or what it costs |
|---|---|
| Check again before each statement and at COMMIT | It narrows the hole to 4 s plus the time in queues. Safety would still rest on a clock |
| Read the grant inside each transaction | Exact, but every transaction of a merchant would cross shards, and all through `pg_access` |
| Store the database's identity in the grant | A grant can come before its database, so each CREATE DATABASE would have to write `pg_access`, and fail while that is between owners |
| **Each node resolves a grant to an identity when it first uses it** | Two bucket round trips, once for each grant and node. After that, nine bytes with each statement and one comparison |

CREATE DATABASE puts a random number into eight reserved bytes of SQLite's header, which an image always has at hand. The engine refuses
a statement that is confined to another number. Every route goes through the engine, so descriptions, COPY, replays and catalog queries need
nothing of their own, and the node knows nothing of this. A sequence's reservation is a statement that the node makes, so it inherits the number.

To resolve a grant, a node asks which database has the name and *then* reads the roles. A DROP deletes the name's grants in its own transaction.
So if the grant is still there, no DROP came between, and the grant is for the database that was seen. In the other order, a DROP and a CREATE
between the two reads would give the old grant the new database. A grant records the generation that made it, so that a new grant on the same name
is not taken for the old one, and so that a role with 40,000 grants does not resolve them all again when it gets one more.

We took the first option as well, for REVOKE, which a long request outlasted in the same way.

**What stays by name.** The administrator, and a role with a right on all databases, may use whichever database has the name.
If that right is revoked, what an open transaction had already done may still commit.

```sh
cargo test -p front --test front reused_names
cargo test -p bucketbound --test operations reused_names
```
