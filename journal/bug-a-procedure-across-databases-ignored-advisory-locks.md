# A procedure across databases ignored advisory locks

Kind: bug. Area: sessions. Status: fixed.

**Found by** an independent test of the core, run by a model, after a lead in a test of a3d88760.

**How it showed.** `pg_try_advisory_xact_lock` in such a procedure was true for every caller, so a batch was paid twice.

**The cause.** The procedure runs on its node's private copy of the definitions, where no lock is taken, and nobody looked at the locks that the run wanted.

**The fix.** The run stops at each such call, the session takes the lock as if its client had asked, and the code is evaluated again. That costs a commit for each lock. On a connection to a merchant's database the lock would belong to that one, so it is refused there. A cursor that such a procedure leaves open was dropped too, and is now kept.

**The test.** `a_call_across_databases_heeds_advisory_locks`, in `crates/front/tests/front/procedures.rs`.
