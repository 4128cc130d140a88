# The quickstart failed if it was followed in order

Kind: bug. Area: operations. Status: fixed.

An independent reading of a3d88760's manual, by a model, found that its last step failed at `CREATE SUBSCRIPTION`. It also listed 23 places in which the pages disagreed.

**Cause.** The first payment made a database `mill`. The later publication of `m*` matched it, and the subscriber had no such schema.

**Fix.** That database is now `supplier`, and the pattern is `m0*`. Where two pages disagreed, the stronger promise stands, and [Limits](../docs/limits.md) lists what still breaks it.

**Test.** None runs the page. Another model ran its examples in order on bf7107f3, beside PostgreSQL 15, and the subscriber got every table.
