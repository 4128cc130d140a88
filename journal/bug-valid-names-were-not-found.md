# Valid names were refused, or said not to exist

Kind: bug. Area: sql. Status: fixed.

| How it showed | Cause | Fix |
|---|---|---|
| `SELECT public.a FROM m1.t public` was "two databases" from `postgres` | In a template `public.` stands for the statement's database, so the scanner took every one of the client's for a database | In a query or a write, one that stands where a column does is spelt in a way that finds an alias and no schema. If the scanner is wrong, that is an error, and never another merchant's table |
| `PREPARE p (cents)` gave 42704 for a domain or an enum | The session read the types, and knows only PostgreSQL's | Such a type goes into the statement with its parameter. The value is cast as for an assignment, and a domain's constraints are checked before anything runs. A parameter of such a type that the statement never uses is refused |
| `pg_advisory_lock(key())` gave 42883 | A query of locks or sessions runs on the client's node, with no database | It is refused with 0A000, and a hint to work the key out first |
| A view's function gave 42P01 for its table while the path led elsewhere | The error is raised as the query runs, and so passed by what explains missing names | It is refused with 0A000. PostgreSQL would read the path's merchant, and one statement touches one |

**Tests.** "An alias may be called public", "PREPARE takes a database's own types" and "A function that may be elsewhere is not said to be missing" in `answers/cases/admitted.sql`;
`a_name_for_one_database_is_not_found_in_another` and `a_function_in_a_view_does_not_call_a_table_missing_that_the_path_may_have`.

The pool's generator, on fresh seeds, found two more. `nextval('o.absent')` was refused, and not reported missing, whenever the database's name was a part of any word in the statement. Now only a qualifier counts.
And `CREATE TABLE IF NOT EXISTS t (LIKE gone)` gave 42P01 though `t` was there. It is now passed over first ("A table that exists is passed over before its LIKE is looked for").
