# `import` left a function's path behind, and refreshed views in UTC

Kind: bug. Area: operations. Status: fixed.

Found by an independent test of the operator's tools, run by a model. Both times `import` exited with 0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A body with `SET LOCAL search_path = m1` gave 42P01 at each call | Only `m1.x` and the SET clause were moved to `public` | Entries of `SET search_path` and of `set_config` are moved too | `only_names_of_the_schema_change` |
| A materialized view that sums by `at::date` had January's revenue in February | It was refreshed on the connection that compares rows, which is in UTC | It is refreshed in the zone that a new session of the source has | `a_materialized_view_keeps_the_days_of_the_sources_zone` |

The zone is no part of the definitions' hash, so an import that a3d88760 began still counts as unchanged.
