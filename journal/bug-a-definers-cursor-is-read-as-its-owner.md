# A definer function's cursor is read as its owner

Kind: bug. Area: security. Status: fixed.

An independent test of clients, run by a model, gave the lead. Under a policy `USING (who = current_user)`, a cursor that a `SECURITY DEFINER` function returns has the owner's rows. In PostgreSQL it has the caller's.

**Cause.** PostgreSQL picks privileges and policies at `OPEN`, and works out `current_user` at each `FETCH`. Here `OPEN` reads all the rows. They are rows that the function itself may read and return.

**Fix.** `OPEN` notes whether its query asked for `current_user`, or called code that read under row security. If so, and the opener is not the statement's sender, it runs the same plan again as the sender.
The first fetch picks its role's rows, or their error. A third role gets 0A000, and so does a second one after some rows have been fetched.

**Cost.** Such a cursor's query runs twice, and its rows are held twice if they differ.

**Test.** "A definer's cursor" in `answers/cases/rights.sql`.
