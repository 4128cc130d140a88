# A drop that is sent whole can conflict with a cluster's first role

Kind: bug. Area: security. Status: fixed.

**How it showed.** In `audit/run.py --bystanders --seed 96006`, before any fault, a transaction that dropped a database got 40001: `database "pg_access" was created meanwhile`. Nothing of it was kept.

**The cause.** A drop takes its database's grants away, so that none passes to the next of that name. If the cluster has no roles yet there are none, and the drop commits only if
that is still so (`manage_database` in `front/src/session/administer.rs`). The first role was made meanwhile. The session chooses between the two before the transaction runs, and does not choose again.

**The fix.** That error now counts as a conflict, so the session runs the transaction again, and chooses again.

**The test.** `a_drop_runs_again_if_it_meets_the_first_role`, which was expected to fail until then.
