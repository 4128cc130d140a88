# `import --follow` stopped for good at ordinary changes

Kind: bug. Area: operations. Status: fixed.

An independent test of a3d88760, run by a model, found four transactions that no run could get past.

| The source had | Cause | Now |
|---|---|---|
| TRUNCATE of a table that a partitioned one refers to | The slot names only partitions | A parent is named too, if all its partitions are |
| TRUNCATE after a change to a deferrable key | We defer all checks | That table's are made before it |
| Over 250,000 changed rows | Each is a statement, and all went in one query | The transaction takes several queries |
| A generated column whose function calls another | The search path led to `postgres` | It leads to each database in turn |

The test is `what_the_source_has_accepted_is_applied`.
