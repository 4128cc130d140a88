# A definer function's cursor is read as its owner

Kind: bug. Area: security. Status: open.

An independent test of clients, run by a model, gave the lead. Under a policy `USING (who = current_user)`, a cursor that a `SECURITY DEFINER` function returns has the owner's rows. In PostgreSQL it has the caller's.

**Cause.** PostgreSQL picks privileges and policies at `OPEN`, and works out `current_user` at each `FETCH`. Here `OPEN` reads all the rows. They are rows that the function itself may read and return.

**Test.** `known_bug_a_definers_cursor_is_read_as_its_owner`.

## What is left

No fix has been tried. `OPEN` cannot know who will fetch. It could note its role and whether its plan depends on that, so that a fetch by another role gets 0A000.
