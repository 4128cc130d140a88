# An open session kept a revoked group

Kind: bug. Area: security. Status: fixed.

**Found by** an independent test of a3d88760, run by a model.

**How it showed.** A procedure that committed in a loop went on writing with a group's rights, long after the group was revoked.

**The cause.** There were two. Each transaction of the call was sent with the role as it had been at the first. And a session that had never set a role did not take up its own role's new groups at all.

**The fix.** A session renews what it tells databases of its role whenever the roles change, and each transaction of a call is sent with that.

**The test.** `a_looping_procedure_loses_a_revoked_group`, in `crates/front/tests/front/procedures.rs`.
