# A read of the past was told that it had an advisory lock

Kind: bug. Area: sql. Status: fixed.

An independent test of the core, run by a model, had two transactions export their snapshots and call a function with `pg_try_advisory_xact_lock`. Both were told `true`.

Such a lock is a row lock, and a read of the past neither looks at those nor keeps any. It now gets 0A000, as it cannot say FOR UPDATE either. The test is `a_read_of_the_past_is_given_no_advisory_lock`.
