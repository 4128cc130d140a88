# A function's cursor replaces an open one of its name

Kind: bug. Area: sql. Status: open.

The manual listed it as a difference. An independent reading, by a model, called it a wrong answer: PostgreSQL gives 42P03 and keeps the first cursor.

**Cause.** The function runs at the database's owner, and only the session knows which cursors earlier statements left open. It learns of the new one with the answer, when a whole transaction may have committed.

**No fix has been built.** Each statement would have to bring the names of its session's cursors, and the owner would have to follow `CLOSE` within a batch.
Failing at `FETCH`, as [for another opener's cursor](bug-a-merchants-trigger-replaced-the-platforms-cursor.md), is simple, but the last release's manual says that the cursor is replaced, and programs may rely on that.

**Test.** `known_bug_a_functions_cursor_replaces_its_namesake`.
