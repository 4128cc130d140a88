# A grant of SELECT, INSERT, UPDATE and DELETE let a role drop tables

Kind: bug. Area: security. Status: fixed.

**How it showed.** After `GRANT SELECT, INSERT, UPDATE, DELETE ON DATABASE m1 TO app`, the role dropped the ledger. The audit log did not mention it.

**Cause.** A grant was one boolean, and that list was read as another spelling of ALL. Definitions were not audited.

**Fix.** A grant is a set of six privileges. Each statement carries its role's set, and the engine compares it with the plan at every run.
Going by the statement's first word was the cheaper option, and is wrong: a query can hold a DELETE, an INSERT can update, and EXPLAIN ANALYZE runs.
Definitions and TRUNCATE go into the audit log with their first words, which hold names and no values.

**Old grants.** `writes` still means ALL, and a new column lists anything less. The first change to any role adds the column, and a reader does without it until then.
A grant that an older build made from the four words cannot be told from ALL, and stays so until CREATE is revoked.

**Choices.** A privilege without SELECT is refused, since the catalogs, the past and error messages all assume that a role may read.
Revoking INSERT, UPDATE and DELETE together still leaves only reading, as documented. Taking just those three would have left a "frozen" merchant able to drop its tables.

**Tests.** `front/tests/front/privileges.rs` tries 19 statements under all 32 sets, and grants that lack the column.
