# Setting the search path to NULL succeeded, and kept the last merchant

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** `SELECT set_config('search_path', NULL, false)` gave NULL and changed nothing, where PostgreSQL resets the path. A pool whose driver writes
values into the text would then pay the merchant of the request before.

**Cause.** The session answers only calls with strings or parameters. The engine's `set_config` refuses the rest, but it was strict, so with a NULL it was never called.
Nor was it in a subquery whose value nobody reads.

**Fix.** It counts as having effects, is called with NULLs too, and refuses them, as the session does a parameter that is NULL.

**Test.** `a_search_path_of_null_does_not_quietly_keep_the_last_merchant`.
