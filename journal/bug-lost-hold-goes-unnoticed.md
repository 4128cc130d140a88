# A session went on without its advisory lock or its temporary tables

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** After its node was given up, a session committed a write if it unlocked first. It read the lasting table of its temporary one's
name, and set back that table's sequence.

**The cause.** The only check was made by a commit that wrote, of the holds of that instant.

**The fix.** A hold is also checked when it is released in a transaction that has written, when it is taken again, and before a `setval`. Each of
those costs a round trip. A statement whose session has a temporary hold, and finds no schema for it, looks for the hold's row before it looks up any
name. That leaves out the transaction that took the hold, whose snapshot may be older, and whose commit checks it. The statements that stage a COPY
are checked in the same way. It adds a field to the peer format.

**The test.** `a_holder_that_was_given_up_cannot_get_round_the_check_of_its_commit` and
`a_session_that_has_lost_its_temporary_table_never_uses_the_lasting_one`, and for a COPY `a_session_that_has_lost_its_hold_sets_nothing_aside`.
