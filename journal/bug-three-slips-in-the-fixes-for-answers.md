# Three slips in the fixes for constants, `lag` and joined names

Kind: bug. Area: sql. Status: fixed.

[A second reading](second-reading-constants-and-types.md) found them. The build before those fixes had none.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `CASE WHEN $1 BETWEEN 1 AND stock THEN 100 / $1 END` gave 22012 for 0 | One column made the whole test seem open, but PostgreSQL folds each comparison | `BETWEEN` is outlined as its two comparisons. An `IN` that one constant may decide is in doubt | `one_comparison_of_between_or_in_may_guard_a_constant` |
| `lag(1 + percentile_disc(0.5) WITHIN GROUP (ORDER BY id))` got 0A000 | It was not seen to be an aggregate, so `lag` was put inside it | `WITHIN GROUP` marks one | `lag_takes_an_ordered_aggregate_in_one_piece` |
| From `postgres`, testing a renamed schema for `98::"char"` quietly found nothing | Only strings and parameters were thought able to name a merchant | So may a number that is cast, or sought with `=` or `IN` in anything but a plain column of the catalogs | `a_schemas_name_may_be_joined_or_handed_on_if_nothing_could_name_another` |

**Cost.** Such catalog queries are refused again. Other numbers are not, so that tables can be picked by size: `length(s) > 5`, like a query with no condition, was answered from the path's database alone, until [a second reading](second-reading-three-slips.md).
