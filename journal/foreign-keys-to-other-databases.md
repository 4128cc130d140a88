# A foreign key to another database is two ordinary ones

Kind: decision. Area: sql. Status: current.

django-tenants could not migrate a tenant: the admin's own log refers to `auth_user`, which is in `public`. `db_constraint=False` is no setting, and cannot be given to another's app.
[The manual](../docs/across.md#foreign-keys) has the interface, and `sql/src/across/keys.rs` the mechanism.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Accept the constraint, and do not check it | A wrong answer |
| A Django backend of ours that leaves such constraints out | Nothing is enforced, and the next framework needs its own |
| The merchant's owner checks its copy of a shared database | A copy lacks the user that the same transaction has made. And `public` holds sessions, so it is no good to share |
| The session reads the parent's row at every such write | Each write would be a payment through one database's lock. It also needs a second kind of constraint in every catalog view, and in `ALTER`, `DROP` and partitions. Django's introspection fails on one without a `confrelid` |
| **The constraint refers to a local table of the keys used so far, and the parent is referred to by a table of all such keys** | Both are ordinary foreign keys. Only a key's first use in a merchant leaves its database. If the session fails to fetch a key, the commit is refused, so such a bug stores no orphan |

**A key that has been used is never removed (0A000).** To check every database, a delete would have to write all their stand-ins in one transaction, and a copy of a merchant holds keys that nobody has recorded.
On PostgreSQL, deleting such a user from `public` fails too, since Django looks for the tenants' tables there.

**Only deferred keys.** The session runs ahead of its answers, so it can add steps before COMMIT, but not inside a statement. Django declares no other kind.

**The list of missing keys is an effect, and is not compared at COMMIT.** Otherwise two first uses of one user would conflict.

## What went wrong

- Tables were first to be tied by name. Django drops a table with CASCADE and makes it again, and the old stand-ins would then have vouched for rows that were gone. Hence the token.
- Registers first had a schema of their own. `postgres` cannot have a second schema, and `pg_dump` of it failed.
- The scanner kept the places of databases' names only for queries. A definition that named two lost the first, and would have made its table in `postgres`.
- Django sends `ADD COLUMN ... REFERENCES` and `SET CONSTRAINTS ... IMMEDIATE` in one query, before the session has heard that keys are needed.
- With `TENANT_REJECT_EXISTING_SCHEMA` it asks for `lower(nspname) = lower(...)`, which was refused for any name that no database had.
- **A leak, which the independent check found.** Keys were inserted as the administrator, and so a merchant's trigger or default on its stand-in ran as that, past row security. A merchant could also make up a stand-in, and so have a step sent to any database.
- With row security on the referring table, a merchant that its policies bound could read the hidden rows' keys in the stand-in. It could also put an absent key there, though it could not drop the constraint. That combination is now refused.
- It also found that `DROP SCHEMA public CASCADE` took a table and its register together, and that a `timestamp` which referred to a `date` got 40001 for ever.
- 20,000 new keys in a column without an index took 78 s, since each was looked for in its table when it was written and again when it was listed. The first is gone, and the second remains.

## How it meets the rest

The protocol is unchanged, so there is no model. `storm_of_references` has merchants refer to users while others delete them.

| Feature | |
|---|---|
| Rights, row security | Only the platform declares one, and on no table with row security. Fetching takes no right, and passes over policies, as in PostgreSQL. Writing a stand-in or a register takes `CREATE`. Only the platform names a stand-in's schema, and keys go only into a table that is as it was made |
| Savepoints, cursors, locks | Fetching is steps of the transaction. It is done again before COMMIT, since ROLLBACK TO may have undone it |
| Stored code | Functions and triggers ask as their caller does. A deferred trigger runs after the last fetch, and gets 0A000 for a new key. Code cannot declare one |
| Partitions | They inherit the constraint |
| The past, expiry, erasure | Each moment holds whole transactions. A used key stays in both tables after its rows have gone |
| Copies, backups, dumps | They have the stand-in, whose keys are all registered. Restoring the parent alone can lose keys |
| The feed | Neither is published, since no subscriber has them |
| Memory | The keys are arguments of steps, and count as such |
| Failover | As for any open transaction |
| A rolling upgrade | Refused as before, until format 15 is active |

## What is left

- Keys that are checked at once, which Rails declares, and keys of several columns.
- A key on a table with row security. Its stand-in would have to be closed to all whom the policies bind.
- Releasing a key is done by hand.
- `import --schemas` still refuses a foreign key to `public`.
- A `COPY` outside `BEGIN` gets 40001 for its first new key, since its rows cannot be read again.
- `clone_tenant` and `rename_schema` fail. They need PL/pgSQL over several databases' catalogs, and a database that can be renamed.
