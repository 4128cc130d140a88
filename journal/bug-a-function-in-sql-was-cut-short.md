# A function in SQL was cut short, or locked nothing

Kind: bug. Area: sql. Status: fixed.

An independent test of the core, run by a model, found that `SELECT 1 FROM bill_all() LIMIT 1` billed one account of four, and that `PERFORM 1 FROM lock_account(2)` took no lock.

**Cause.** Such a function's query takes its call's place. SQLite makes a subquery's rows on demand, and leaves out one whose value is not used.

**Fix.** A set in `FROM` whose query has effects is made whole first. In `FROM`, a function with `FOR UPDATE` is called, as one in PL/pgSQL is. In an expression it counts as volatile, so it is never left out.
We first called it there too. An independent test of that fix, run by a model, found that a query which sorts was then refused.

**Tests.** `answers/cases/inlets.sql`, and `a_function_in_sql_locks_though_its_value_is_not_used`.
