# A member's trigger missed what a later part of its WITH inserted

Kind: bug. Area: sql. Status: fixed.

An independent reading of the manual, by a model, found it.

**How it showed.** `WITH i AS (INSERT INTO a ... RETURNING n) INSERT INTO b SELECT n FROM i` had three rows, and a `BEFORE` trigger on `a` counted `b`. It stored 0, 0, 0, and PostgreSQL stores 0, 1, 2. The manual said that this is refused.

**Cause.** The refusal looked only at changes that had been worked out when the trigger read. A later part had none yet.

**Fix.** A statement remembers what stored code has read for a member that wrote several rows, and gets 0A000 if a later part inserts there. One row that an aggregate makes is allowed, since PostgreSQL reads the whole member first too.
So is a later `UPDATE` or `DELETE`: whether that takes turns with the member depends on PostgreSQL's plan, and ledgers often have that form.

**Test.** "a member's trigger reads what a later part inserts", in `answers/cases/turns.sql`.
