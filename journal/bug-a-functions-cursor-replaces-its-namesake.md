# A function's cursor replaces an open one of its name

Kind: bug. Area: sql. Status: fixed.

The manual listed it as a difference. An independent reading, by a model, called it a wrong answer: PostgreSQL gives 42P03 and keeps the first cursor.

**Cause.** The function runs at the database's owner, and only the session knows which cursors earlier statements left open. It learns of the new one with the answer, when a whole transaction may have committed.

**Fix.** From format 14, a statement's [view of its session](typed-facts-between-a-session-and-an-owner.md) has the names that are taken, and the owner adds those that earlier statements of the batch have left open.
The manual of 0.2.0 said that the cursor is replaced, so the changelog names the break. While format 13 is active it still is.

**Test.** `answers/cases/effects.sql`.
