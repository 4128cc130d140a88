# A parent's owner altered another role's partition, and a superuser owned nothing

Kind: bug. Area: security. Status: fixed.

An independent test of clients, run by a model, gave both as leads, and PostgreSQL confirmed them.

- **The owner of a partitioned table set a default on a partition that another role owned.** `ALTER TABLE` asked only who owned the table that it named.
  Now a change to columns or checks takes owning each partition that it reaches. Keys, indexes and `TRUNCATE` do not, as in PostgreSQL.
- **What a superuser created was shown as `postgres`'s.** It was treated like a merchant's role, whose objects are its database's. Now it owns them, except temporary ones.
  A database that it defines things in therefore stores a record of rights.

**Test.** `answers/cases/owners.sql`.

**What that broke.** An independent test of the fix, run by a model, had a merchant replace a superuser's function with a definer of its own, which then ran as the superuser. Such a function now passes to whoever makes it lend: `a_merchants_code_never_runs_as_the_superuser_who_made_its_function`.
