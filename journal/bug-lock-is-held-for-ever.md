# An advisory lock stayed with a session that could never release it

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** `pg_advisory_lock` failed with 57014 and held the lock all the same. A client whose machine vanished kept its session and its
locks. Every later migration waited.

**The cause.** A cancellation that fell while the lock's row was committing was reported after the lock had been taken. No socket had a keepalive.

**The fix.** A call that was cancelled meanwhile gives the lock up. Connections with clients and peers are probed after an idle minute, and end after
a minute more of silence.

**The test.** `a_call_that_times_out_while_its_row_commits_takes_no_lock`, and `idle_connections_are_probed` in `host`.
