# Roles are rows, cached under one generation

Kind: decision. Area: security. Status: current.

The single generation has since become a table of changes, with a hint for idle nodes: see [the-front-door.md](the-front-door.md).

**Problem.** Roles must live in the bucket, and a revoke must reach 200 nodes within seconds. An idle cluster may not poll, and a
merchant's transaction may not pay a second round trip to check its rights.

Roles are rows of a reserved database, `pg_access`, changed by ordinary transactions. That needed no new object format, fencing or
collection. The price is that logins of roles wait while that one database is between owners. The administrator's do not.

The figures below are arithmetic, not measurements. Only the last option was built.

| How nodes learn of a change | Reads at month-end, 40,000 roles on 200 nodes |
|---|---|
| Cache each role for a few seconds | The median merchant is seen once in two seconds, on any of 200 nodes, so nearly one read per transaction, all on one database |
| Tell every node | None, but a node that misses the message keeps a revoked right for ever |
| **One generation number, checked when a role is at work and the last check is 2 s old** | 100 a second, and none when idle |

One request makes the check while the others go on with the cache, until it is 4 s old. Then all wait, or fail with 40001.

A change of rights empties every node's cache, and each role is read again on its next request. With many changes a second that
becomes the first row. So passwords and new roles, which a login reads afresh anyway, leave the generation alone; otherwise a
merchant could empty everyone's cache by changing its own password in a loop.

A role carries a random identity, so that a session of a dropped role does not inherit the rights of a new one with its name.

At first, dropping a database left its grants, to keep DROP DATABASE out of `pg_access`. That handed the next merchant of the same
name to the old one's role. Now the drop deletes them in its own transaction. The generation changes only if there were some, and a
cluster that never had a role pays one look at whether `pg_access` exists. A first grant that commits after that look counts as
made after the drop, which is allowed, since a grant may come before its database.
