# Real schemas, and catalogs that tools can read

Kind: decision. Area: sql. Status: current.

## The problem

A schema used to be another word for a database. That suits one pool that serves every merchant, but a migration tool that was pointed at one
merchant and ran `DROP SCHEMA audit CASCADE` would have dropped a database called `audit`. The catalogs had only the columns that four
tools happened to read, so each new tool failed on its first query.

## Names

What `a.t` means now depends on the connection: see [docs/tenants.md](../docs/tenants.md#names). The scanner is told which kind it serves. On a
connection to `postgres` it lifts the database's name out of the text, as before, so plans are still shared between merchants. On any other it
leaves two-part names alone, and the binder looks them up among the database's own schemas. So no two-part name can leave the database,
whatever the binder gets wrong.

A plan's key gained the search path. A stored definition (a view, a default, a check) has its names qualified when it is made, and is always bound
with the path `public`, so that a session's path cannot change what it means.

## Catalogs

| Option | Against it |
|---|---|
| Recognize each tool's queries | Fails on the next tool, or the next version |
| Write each catalog's columns by hand as tools ask for them | What we had. `SELECT *` and `pg_dump` need all of them |
| **Record the shapes from PostgreSQL, and write only the rows** | One more generated file |

`crates/sql/src/system/postgres/record.py` records the columns of the system's relations, and its types, from a real PostgreSQL 15. Our code gives a
catalog's rows by column name, and a catalog for which it gives none is empty.

`pg_get_viewdef` must give PostgreSQL's spelling, with its casts and its indentation, because schema-diff tools compare the text. We keep a view as it
was written, so `system/spell` types it again and prints it. A dump is made of that text, so it is bound once more and must read the same columns as the view.
A form that we cannot spell is refused, except under the empty search path that `pg_dump` sets: there the text as written, with its names
qualified, restores correctly, and a refusal would fail the whole dump.

## How it is tested

Each tool's program runs against a cluster and against PostgreSQL, and the outputs must be equal. That found far more than reading the tools'
sources did. Prisma, tried last, saw no columns at all and reported no error: it keeps only relations whose `reltype` is above 0, and we
had left that at its default. A column with a made-up value is worse than a missing one.

The frameworks are downloads, so they are in `./test applications` and not in CI. psql and `pg_dump` are in both.
