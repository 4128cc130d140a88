# A pipelined FETCH had no description

Kind: bug. Area: sessions. Status: fixed.

An independent test of sessions, run by a model, sent a call that opens a cursor and its `FETCH` in one pipeline. Describe said that there were no rows, so libpq threw away those that followed, and the transaction committed.

The session looked for the cursor before the call had run. It now runs the pending statements first, as the `FETCH` would anyway.

The test is `a_fetch_is_described_behind_the_call_that_opens_its_cursor`.
