# With the path at one merchant, a search of all schemas left the others out

Kind: bug. Area: sql. Status: open.

**Found by** an independent test of e8630075, run by a model. `SELECT schemaname FROM pg_tables WHERE tablename = 't'` was refused, but the same search in a subquery, with another column first or with BETWEEN was answered from one database.
When [that refusal](bug-a-search-of-the-catalogs-found-no-merchant.md) was added, five cases of an older test had been respelt with BETWEEN to pass it, and so demanded the short answer.

**Cause.** Only a search whose *first* column was the schema counted, and only by the comparisons that the scanner can evaluate.

**Fix.** A search by name is refused if it shows the schema anywhere, counts tables, or looks for one that this database lacks. Any test of a name counts, except a join and an exclusion. `current_schema` in the select list, and `'pg_class'::regclass`, no longer pass for a confinement.

**What is left.** Refusing everything that names no schema was tried. It takes away two things that the manual of the last release describes, and that tools send after `SET search_path`: a list of that merchant's tables, and the columns of a table that it has, asked for by name alone.
Both still describe one database, where PostgreSQL would add the other merchants' rows. `known_bug_the_details_of_a_table_that_is_asked_for_by_name_alone_are_one_merchants` shows it.

**Tests.** `a_condition_that_may_admit_other_schemas_is_refused` has the five cases in both spellings: refused for a role with two merchants, and answered for a role with one. `a_search_of_all_schemas_does_not_leave_merchants_out` has the other forms.

**Cost.** A check for a table that names no schema now needs `schemaname = current_schema`, as it would on PostgreSQL with a schema for each merchant.
