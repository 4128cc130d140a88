# pg_stat_statements dropped most calls

Kind: bug. Area: operations. Status: fixed.

**Symptom.** Ten statements on each of 200 merchants were counted as at most 500 calls of 2,000, and nothing said so.

**Cause.** A row was a role, a database and a template, each with its own copy of the text, and a role had 500. The platform is one role.
Evicted rows were forgotten, and the answer was cut to 500 rows besides.

| Option | |
|---|---|
| Raise the limit to PostgreSQL's 5,000 | Fails again at 500 merchants. The job has 40,000 |
| Only report evictions, as PostgreSQL does | Honest, but the view stays useless for the platform |
| Merge forgotten templates into one row of "other statements" | Built. That row then tops every list of the most called |
| Keep a template once, with 60 bytes for each database. Merge the databases that have no room, and report evictions | Chosen |

Sums by `query` are now exact for any number of databases, as long as a role has under 500 templates and a node under 5,000.
Sums by `datname` are exact while `pg_stat_statements_info.dealloc` is zero.

**Tests.** `room_is_bounded_and_no_number_of_databases_loses_a_call` and `tracked_statements_are_counted_by_their_templates_and_only_so_many`.
