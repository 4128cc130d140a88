# A function with `SET search_path` used the wrong table

Kind: bug. Area: sql. Status: fixed.

Found by an independent test of a3d88760, run by a model.

**How it showed.** A session tried a function out on a temporary copy of `invoices`, and the function deleted from the lasting table.
After two schemas were swapped, another function went on writing to the retired one. Neither gave an error.

**Cause.** `CREATE FUNCTION` looked the path up once, stored the schemas' ids, and dropped `pg_temp`. So the path was a second mechanism beside
the other SET clauses, with its own counter (`own_paths`) and its own branches in four files, and it had never met temporary tables in a test.

**Fix.** The path is an ordinary SET clause, a list of names. One function, `Catalog::path_of`, turns names into schemas for sessions, for `SET` in stored code and for each call.
It is looked up after `SECURITY DEFINER` has changed the user, for the sake of `"$user"`. The caller's is found again only once the user has changed back, which an independent test of the first fix showed to matter. A missing schema is now accepted, as in PostgreSQL.
A call of such a function now splits a short string and walks the list of schemas. No other statement does more work.

A function of one query is pasted into its caller's, so what it called in turn ran on the session's path. An independent test of the fix, run by a model, found that. We first had every such function called if it named other code.
The next independent test found that this refused it in `GROUP BY`, in windows and beside `ORDER BY`, since a call is volatile unless declared otherwise. It is now pasted first, and called only if that met interpreted code without a path of its own, or may use a built-in such as `to_regclass`. A third such test found that we had forgotten those.

**Functions that are already stored** have lost the place of `pg_temp`, so we had to choose:

| Option | Why not, or why |
|---|---|
| Temporary tables first, which is PostgreSQL's default | A definer function that was written with `public, pg_temp` would run on its caller's table |
| Last | Right for a definer. But the function that was reported would still delete from the lasting table |
| Last, and 0A000 if the function is no definer and its body has a name that both a temporary and a lasting table have | Chosen. It is never silently wrong, and `CREATE OR REPLACE` ends the refusal |

An independent test of the upgrade, run by a model, got past that refusal by way of a second function, and of `EXECUTE`. We now check all code that runs on such a path.
It also found that `pg_get_functiondef` showed a last `pg_temp` that nobody had written, so a dump made our guess lasting. Only a definer shows it now.

Their ids become names just before any schema is renamed or dropped. Names are stored only from format 13 on, since a3d88760 would refuse such a clause for a client of `postgres`.
Until `upgrade --finish`, a path therefore still follows a renamed schema.

**Tests.** `answers/cases/function_paths.sql`, against PostgreSQL, and `a_function_of_format_12_never_guesses_at_its_path`.
