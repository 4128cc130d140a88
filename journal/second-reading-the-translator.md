# A second reading of the translator's fixes

Kind: check. Area: testing. Status: done.

Someone who wrote none of them read the fixes to foreign keys, collations, time zones, stored definitions, dumps, changes of type and guarded
expressions. Some 300 statements were then put to a node, to a89d946 and to PostgreSQL 15, and plans were compared with a89d946's.

| Tried | Found |
|---|---|
| Fifty plans, with guards, ranges, partial indexes and inlined functions | [A computed key had lost its index](bug-a-computed-key-lost-its-index.md) |
| `= ANY` of constant arrays | [Long and empty ones went wrong](bug-a-long-constant-array-became-a-list.md) |
| Guards in `HAVING`, `FILTER`, outer joins, views' checks, upserts, `MERGE`, domains and indexes | Nothing |
| Fifty ways to pass a bad value off as a domain's | All were checked, or refused |
| Inlined members of `WITH` in upserts, `MERGE` and `RETURNING`, and over 10,000 rows | Nothing |
| `LATERAL` select lists under outer joins and grouping | Nothing |
| Text computed from collated types, in sets, windows, joins and indexes | Nothing |
| Indexes and generated columns that depend on the zone | Nothing |
| Renames under views, several changes of type at once, cascades in one statement | Nothing |
| A function under an index, replaced or read under another search path | Nothing |

The admitted differences got entries of their own: [cursors](bug-a-cursor-missed-a-later-write.md), [orphans](bug-an-unchecked-orphan-was-updated.md),
[new columns](bug-new-columns-drew-one-after-another.md), [labels](bug-a-label-passed-for-immutable-text.md),
[late syntax errors](bug-a-syntax-error-of-the-binder-followed-a-commit.md), [recursions](bug-a-limited-recursion-under-in-never-ended.md) and
[arbiters](bug-a-deferrable-arbiter-failed-too-early.md). Seeds 700102 and 820057 of the generated definitions no longer differ.

Left as they are:

- A collation takes a cell that it cannot read for NULL, and does not fail. No statement above got such a cell to one.
- `text || date` in an `IMMUTABLE` function is refused in a new index, as `date::text` already was. PostgreSQL trusts the declaration.
- `PREPARE p (d)` does not find a domain `d`.
