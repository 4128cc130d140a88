# A query that asked about its session forgot its database

Kind: bug. Area: sessions. Status: fixed.

**Found by** a search for other cases of [a lost notification](bug-a-notification-beside-a-session-function-was-dropped.md).

**How it showed.** `pg_advisory_lock(hashtext(current_schema()))` took no lock on a connection to a merchant's database, since the schema came out as NULL. Beside `txid_current()` or `pg_backend_pid()`, a database's own functions, types and procedures were said not to exist.

**The cause.** Such queries ran at the client's node, on an empty image.

**The fix.** A query that only asks who its client is goes to its database if it names anything there. One that must run in the session first asks its database which schemas of the path exist, which costs a read. Our first version asked within the client's transaction. An independent test of the fix, run by a model, showed that this took the snapshot before the wait for the lock. So it now asks outside, unless the transaction has written.

**The test.** `a_query_that_asks_about_its_session_still_knows_its_database`, in `crates/front/tests/front/asked.rs`, and `a_transaction_that_waits_for_a_lock_on_its_schema_reads_what_the_holder_wrote`, in `crates/sim/tests/crossed/cases.rs`.
