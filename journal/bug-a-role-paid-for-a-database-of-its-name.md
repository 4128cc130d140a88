# A role paid for the platform's work on a database of its name

**How it showed.** The platform kept much memory in sessions on the database `m`, and others overdrew the pool. The role `m`, which held nothing, lost all its sessions on that node.

**The cause.** A tenant is known by its name, which is a role's, or a database's for the platform. Merchants' roles are often named after their databases, so the two shared memory, threads and turns.

**The fix.** A role's name as a tenant begins with a NUL, which no database's name can have (`front/src/roles/mod.rs`). That costs a byte in each request between nodes.

**The test.** `a_role_does_not_pay_for_the_platforms_work_on_a_database_of_its_name`.
