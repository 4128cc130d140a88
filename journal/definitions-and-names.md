# Definitions, catalogs and names, held to PostgreSQL's

Kind: decision. Area: sql. Status: current.

## The problem

An outside review found wrong answers in definitions: a cascade that missed, a deferred key that could be dropped while broken,
defaults that a framework could not read. Queries had a generator and showed none. Definitions had only the cases that we had
thought of. The samples fell into four classes, and each got one mechanism.

## Clauses that were parsed and then ignored

The parsing library's `CreateTable` has some sixty fields, from a dozen dialects, and we read fourteen.

| Option | Why, or why not |
|---|---|
| Take each of its nodes apart exhaustively | Catches our omissions, but a page of each function would name other databases' clauses. And it cannot read `CREATE TABLE t (a) AS`, `ALTER INDEX IF EXISTS` or `ALTER SEQUENCE`, which already had a parser by hand |
| **Read definitions ourselves, into a tree of our own** | Some 900 lines in `define/read`. The library still reads expressions, types and queries |

The tree has a field only for what we honour, so a field that nothing reads is a compiler warning, and warnings fail the build.
A tidy test keeps the library's statement nodes, and patterns that skip fields, out of `define`. A clause that changes nothing here
(`INCLUDE`, `UNLOGGED`, `fillfactor`) is kept and shown, because dumps and migrations are full of them.

## Checks that PostgreSQL makes

Most were a line each. One was a choice: PostgreSQL refuses to alter a table that has a deferred check *pending*, broken or not, and we
noted only broken ones. Refusing just those would have kept the data right. We note the others too, so that a migration that works here
works there. It costs a statement one small write for each deferred key that it touches, and nothing if it touches none.

## The catalogs' spelling

Tools take `pg_get_expr` apart with patterns. We keep expressions as text, so `system/spell` types them again when a catalog is read,
and prints them as PostgreSQL would. We did not store that spelling in place of the client's, because a mistake in printing would then
change a constraint. The exception is ALTER TYPE, where PostgreSQL itself reads its own spelling again, and the meaning depends on it.

A view that we cannot spell is refused. A default or check that we cannot spell comes back as written, against the rule: a refusal
there would keep a framework from loading the table at all.

## Names

A template has lost its qualifiers, so the owner could not tell `nosuch.t` from a connection to a dropped database. A statement now says
how its database was reached. If that was as a schema and there is none, it runs on an empty stand-in, and the ordinary code gives
PostgreSQL's answer: 42P01, 3F000, or success for `IF EXISTS`. One that succeeds claims a lease for the name, as `DROP DATABASE IF EXISTS` did.

Refusing a `search_path` of several entries would break the usual `tenant, public`. So it is taken, and only a name that the first entry lacks is refused.

## Results

All measured, on a busy machine. The generator draws from a grammar of definitions and writes, and after each step compares every table,
view and catalog. Run it with `SEED=1000 ROUNDS=300 cargo test -p bucketbound --test answers generated_definitions -- --nocapture`.

| Seeds | Requests | Same answer or error | Refused | Only PostgreSQL folded a constant | Both fail, differently | Different |
|---|---|---|---|---|---|---|
| 100 to 299, which we then fixed against | 17,154 | 16,873 | 200 | 25 | 49 | 7 |
| 1000 to 1299, new | 26,133 | 25,683 | 337 | 38 | 74 | 1 |

That one is not fixed: after ALTER TYPE, a partial index whose predicate has `IN` is spelt with other casts. No table's contents differed.
The generator first ran after the reported bugs were fixed. Its first 60 rounds found the deferred check after SET DEFAULT, and names and spellings.

We also ran PostgreSQL 15's 207 regression scripts (`answers/scripts.rs` says how). These counts include the work on queries at the same time, and
**we fixed against these scripts**, so another suite will show more.

| | Statements | Another answer | Only PostgreSQL fails | Only we fail, and not with 0A000 | Another SQLSTATE |
|---|---|---|---|---|---|
| `c31a4db` | 38,342 | 265 | 252 | 157 | 446 |
| With this work | 39,244 | 43 | 8 | 19 | 42 |

Of the 43, four are values that a failed INSERT drew from a sequence, which has been fixed since, and four leave the order of rows open.
The rest ask the catalogs or a setting, mostly for oids, TOAST tables or the system's own relations.

## Differences that remain

- Of two mistakes in one statement we may report the other, since PostgreSQL checks rows last and we check each operation in turn.
- Those listed in [docs/sql.md](../docs/sql.md), of which the catalogs are most: no system relations, no TOAST tables, other oids.
