# The audit log lost lines if a node died, or nobody read it

Kind: bug. Area: security. Status: fixed.

**How it showed.** A role was created through a node whose standard error was full. The node was killed, and nothing anywhere recorded the change.

**Cause.** A change was logged after its commit, into a buffer in memory that drops what does not fit.

**Fix.** An `attempt` line goes before the commit, and a session waits until each of its lines has left the process. If standard error fails, or takes over half a second, the lines are stored
in the bucket under `audit/`. Refusing the change instead would have let a full disk keep the administrator from dismissing a role.

**Cost.** A login or a change waits for one write to standard error, or for one PUT while that is stuck. A change has two lines. Nothing reads or deletes `audit/`, so no format changes.

**If the bucket does not take the line either,** the login, change or signal is refused with 40001 after 5 s. At first the session went on, so that the administrator could
always get into a node in trouble, and the line was lost if the node then died. But such a node can commit nothing anyway, and its status is on its HTTP port.
Sessions that are open go on with everything else. The test is `a_login_or_change_is_refused_if_neither_the_log_nor_the_bucket_takes_its_line`.

**Tests.** `a_node_that_dies_beside_a_log_that_takes_nothing_loses_no_audit_line` and `a_change_is_in_the_audit_log_before_it_can_commit`.
