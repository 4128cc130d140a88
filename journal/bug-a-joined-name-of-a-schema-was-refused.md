# From `postgres`, a catalog query was refused for joining a schema's name to a table's

Kind: bug. Area: sql. Status: open.

**How it showed.** `WHERE to_regclass(schemaname || '.' || tablename) IS NOT NULL` got 0A000, and so did the usual query of tables' sizes, whose subquery builds such names. Both had been answered before
[catalog filters were made strict](bug-a-catalog-filter-read-the-wrong-merchant.md).

**Cause.** Any use of a schema's name that the scanner could not follow was taken for a search for another merchant.

**Fix.** A query can single out another merchant only if it has something to name it with. So such a use is refused only beside a string or a parameter that is not accounted for, a source of names such as `pg_database`, or a merchant's
own table. Accounted for are separators, the system's names, privileges, and whatever is compared with a plain column of the catalogs. `schemaname || '.' || tablename = 'mill.t'` now reads `mill`.

**A second reading of [the exception for asyncpg](bug-a-drivers-lookup-of-types-was-refused.md)** found a hole. `oid = ANY (...::oid[])` anywhere in a query excused all of it, so with that as one arm of an `OR`, a test of a renamed schema for `'mill'`
quietly found nothing. The exception is gone: asyncpg's lookup passes by the rule above. Four more forms quietly found nothing, and are refused: `'mill.t' = schemaname || ...`, a comparison before `IS FALSE` without brackets,
a schema's name in a later arm of a `UNION`, and a renamed one that the select list tests.

**What is left.** A statement with a string is still refused if it reads the catalogs through a view or a function. The session that picks the database cannot see the view, and the owner that can cannot tell which of the view's columns a string
is meant for. A view is now spared if each of its columns is plainly a catalog's, and none a schema's name or an oid. `known_bug_a_function_of_the_catalogs_cannot_be_given_a_string` shows the rest.

**Test.** `a_schemas_name_may_be_joined_or_handed_on_if_nothing_could_name_another`.
