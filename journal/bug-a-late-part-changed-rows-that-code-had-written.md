# A part of a `WITH` changed rows that its statement's code had just written

Kind: bug. Area: sql. Status: fixed.

An independent test of [an earlier fix](bug-triggers-saw-the-wrong-rows-of-their-statement.md), run by a model, found that `WITH cleared AS (DELETE FROM jobs) SELECT enqueue()` deleted the new job.

**Cause.** That fix made a member that nothing reads run last. Its table was guarded against stored code only once the member had begun. The same went for any part that follows one with such code.

**Fix.** A part that looks for rows to change is refused if stored code has changed its table since the statement began. That is one look at a list that is usually empty. It goes by table, so it also refuses a part whose rows the code did not touch.

**Test.** `answers/cases/turns.sql`.
