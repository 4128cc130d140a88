# A standby's clients read as of its mark, and their sessions do not know

Kind: decision. Area: operations. Status: current.

A standby's databases are applied one by one, so their present may hold half a payment. All of them hold the moment that the mark names.

## Who dates a statement

| Option | Verdict |
|---|---|
| The session, as for `bucketbound.as_of` | A named moment takes more rights than the present, since it has its own policies. Each of those checks would need an exception, and the roles, grants and owners of views are read outside any transaction |
| **The gateway, for all that it is asked** | Chosen. The session checks rights as at a primary, and the roles are read at the same kind of moment |

A standby's owners also refuse any statement on the present, so a path that we have missed gives an error and not half a payment.
Two paths did need the session. A node's copy of a shared database is of the owner's tip, and nothing would recall it. And an advisory lock is a row that a read-only transaction may write: it was granted, kept nowhere, and excluded nobody. The test of refusals found that.

## Which moment

The design had a promotion wait until every node had stopped following or was fenced, or a sleeper would answer without the new primary's writes.

| Option | Cost |
|---|---|
| Remember the mark, and fence at the promotion | Another bar and more seals, on the way to the first payment. Time could go back between nodes |
| **List the marks once a transaction has begun** | One or two round trips for each read. A crowd shares a listing, so a busy node sends about 20 a second, and an idle one none |

Writes begin only after the final mark is stored, so a sleeper finds that. `models/standby.py` checks it. Only the second was built.

Sessions end with the promotion, where PostgreSQL's go on. So a session is a standby's or a primary's for life, and no transaction can be both.

`now()` stays the clock's, since the applied moment may be hours old. A named moment that is not applied yet is waited for, which lets a client read its own writes.

## How it meets the rest

| | |
|---|---|
| Rights, row security, stored code, cursors, savepoints, joins, fleet tables | Compared with the primary's answers on real processes. A revoke takes effect when it is applied |
| Locks, temporary tables, sequences | 25006 |
| Notifications and the feed | 0A000 |
| Expiry and erasure | The retention counts back from the applied moment, so nothing expires while nothing is shipped |
| Memory | A rebuilt moment is charged to its reader, as any past is |
| Failover | A reader runs through every storm that is shipped or fenced, and across the promotion |
| A rolling upgrade | A standby needs format 14 |

## What is left

- A busy database's image is rebuilt for each new moment, about twice a second. Its owner could keep the version at the mark. That cost has not been measured.
- `pg_last_xact_replay_timestamp()` is refused.
- A standby is still refused as the source of a backup or of another standby, though it now has a moment to give.
