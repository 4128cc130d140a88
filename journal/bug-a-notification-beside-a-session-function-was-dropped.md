# A query that asked about its session lost its notification

Kind: bug. Area: sessions. Status: fixed.

**Found by** an independent test of a3d88760, run by a model.

**How it showed.** `SELECT pg_notify(...)` succeeded and sent nothing, if it also called `txid_current()`, `pg_backend_pid()` or took an advisory lock.

**The cause.** Such a query ran at the client's node on an empty image, which was then thrown away.

**The fix.** A query that writes goes to its database. And every run at the client's node is checked: if it has changed its image, drawn from a sequence or wanted a lock, it fails.

**The test.** `a_query_that_also_asks_about_its_session_notifies`, in `crates/sim/tests/notifications.rs`.
