# A role paid for the platform's work on a database of its name

Kind: bug. Area: security. Status: fixed.

**How it showed.** The platform kept much memory in sessions on the database `m`, and others overdrew the pool. The role `m`, which held nothing, lost all its sessions on that node.

**The cause.** A tenant is known by its name, which is a role's, or a database's for the platform. Merchants' roles are often named after their databases, so the two shared memory, threads and turns.

**The fix.** A role's name as a tenant begins with a NUL, which no database's name can have (`front/src/roles/mod.rs`). That costs a byte in each request between nodes.

Our first version still looked a role's debt up by its plain name in three places. Sessions whose clients had gone then kept their seats, which only `chaos --hostile 4` noticed.

**The tests.** `a_role_does_not_pay_for_the_platforms_work_on_a_database_of_its_name` and `the_sessions_of_a_role_in_debt_end_when_their_clients_have_gone`.
