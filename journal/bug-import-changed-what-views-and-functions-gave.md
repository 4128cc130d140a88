# `import` changed what views and functions gave

Kind: bug. Area: operations. Status: fixed.

An independent test of the tools, run by a model, found these. All but the last exited with 0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A view showed rows that row security had hidden | A dump replaces a view that groups by a key after the rows, which reset `security_invoker` | That is set last | `a_view_that_a_dump_defines_twice_keeps_to_row_security` |
| A materialized view had unmasked cards | It asks `pg_has_role`, and was refreshed by the importer | One that reaches any question about the current user is refused | `no_materialized_view_gets_the_importers_rows` |
| `to_regprocedure('m1.f(int)')` was NULL, and a trigger's argument named a missing schema | Only five functions were known to take names, and only a body's own EXECUTE counted | More are known. Any other string with the schema's name is refused if it may reach a lookup, through any calls | `stored_code_finds_what_it_found_or_is_refused` |
| `fee(100)` called another overload | Overloads are chosen over the whole search path | It is refused if another schema there has a signature that its own lacks | The same |
| A materialized view had day and month swapped, or another schema's rows | Only the time zone was the source's | So are the order of dates and the search path | `a_materialized_view_keeps_the_sources_order_of_dates_and_search_path` |
| A table with two collations passed `--check`, and could not be compared | A row's text asked its fields to agree on one | It no longer does | The same |

Keeping owners would be better than refusing, but their privileges are left behind, so they could not refresh.
