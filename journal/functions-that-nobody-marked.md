# Functions that nobody marked, in reports

Kind: decision. Area: sql. Status: current.

A function is `VOLATILE` unless it says otherwise, and few say so. We took each for one that draws or writes. So `SELECT code, tax(cents) FROM plans ORDER BY 1` got 0A000, as did any such call beside `GROUP BY` and `ORDER BY`.

| Option | Covers | Against |
|---|---|---|
| Read the body, and prove that it only computes | Arithmetic | A lookup of a rate, a view or `EXECUTE` defeats it, and a mistake in the proof is a wrong answer |
| Make the calls after the sort, from the columns and aggregates that they read | Every sorted query, even with a function that writes | Not a key of `GROUP BY` |
| Plan a refused statement again as if the functions were `STABLE`, and refuse as it runs if one writes or is random | All other places | A refused statement is bound twice |

We built the last two. The second is what PostgreSQL does, and also lets `nextval` read the row in a sorted query. The third changes no plan that worked before. A view is checked in that second way, since each reader plans it afresh. `CREATE TABLE AS` and materialized views have no plan to carry the condition, so there a call in `GROUP BY` is still refused.

**Test.** `answers/cases/unmarked.sql`, in which 18 requests were refused or wrong before.
