# A statement reads other databases by bringing their rows as arguments

Kind: decision. Area: sql. Status: current.

A merchant's invoice could not be joined with the platform's tax rates, and `search_path = m1, public` found nothing in `public`. So django-tenants could not count its users.

## Options

| Option | Why not, or why |
|---|---|
| Attach the other databases' images at the home's owner | Pages would cross nodes, and a replay would need their versions. It is a second way to be serializable |
| The home's binder asks for rows when it meets a foreign name | The session runs ahead of its answers. By the time that the question comes, it has read on, and an open transaction cannot go back |
| Rewrite to plain SQL, with `unnest($1::int[], ...)` | Needs no new format. But it cannot carry a column of arrays, a collation, or the primary key that Django's `GROUP BY id` relies on |
| **The session splits the text, and the rows become two arguments** | Each piece is an ordinary statement. It is scanned, authorised, logged and replayed by the code that was there |

The design had the home's binder make the split. The session does it, from *headers* that it looks up, because only the session knows the search path and can run a part before the rest.
The rest keeps all its conditions, so the analysis of which rows to bring has only to be conservative.

## Look-ups

A look-up is a describe, which costs a hop and no wait for the bucket. It then runs again as a step, and fails the transaction with a conflict if its answer has changed.
A cache of headers would save the hop. Only [whole transactions that read a shared database](shared-databases.md#figures) have one: after each migration it would give every node's next open transaction a 40001.

All the databases are pinned in one joint snapshot before the first part runs. Otherwise the rest's step would move the part to a later moment, and conflict on any busy row.
For the same reason a query's rest runs before COMMIT, which then has nothing to send.

## The search path

Django sets the path for every connection, and most statements mean only the first entry. They must keep the express path. Sending each on trust and falling through on failure
does not work inside `transaction.atomic()`, where the failure would be a 40001 that Django does not retry. So a template is looked up the first time that a node sees it, and trusted after that.

## How it meets the rest

| Feature | |
|---|---|
| Rights, row security | Each piece is checked in its own database. A part names only the columns that the statement does, so grants on columns hold. EXPLAIN has each part explained too, and so takes the same rights |
| Stored code | It cannot name brought rows. `current_query()` gives the rest, which names no other database. A view, policy or operator that could keep what it sees is refused beside them |
| Savepoints, cursors | Parts are steps, and are undone like any other. A cursor's statement holds its rows |
| Locks | Only the home's rows can be locked |
| Partitions | A part reads a partitioned table as any query does |
| The past | Each piece reads the same moment |
| Copies, backups, the feed, erasure | Nothing is stored |
| Memory | A part stops at the first row beyond 16 MiB. The rows count against the session's room |
| Failover | As for any open transaction. `storm_of_joins` puts brought rows under the checker of histories |
| A rolling upgrade | Refused as before, until format 14 is active |

## Not done

Keys are not passed from the home to a part. So `WHERE invoices.id = 7` with a join to a large table of users brings all users, and fails beyond 16 MiB.
