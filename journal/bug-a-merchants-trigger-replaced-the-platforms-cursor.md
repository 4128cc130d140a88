# A merchant's trigger replaced the platform's cursor

Kind: bug. Area: security. Status: fixed.

**Found by** an independent test of a3d88760, run by a model.

**How it showed.** The platform walked one merchant's payouts with a cursor. Another merchant's trigger left a cursor of the same name open, and the platform paid by its rows.

**The cause.** The session took on every cursor that stored code had left open, from any database, and dropped its namesake.

**The fix.** Each cursor knows who opened it. One from another database than the session's own is kept only if the client's statement itself called the code. Such cursors have their own limits, and give their names up to the client's. None replaces another's. Where the client might mean either of two, FETCH gets 42P03. The rules are in `session/left_open.rs`.

**The test.** `a_merchants_cursor_neither_replaces_nor_crowds_out_anothers`, in `crates/front/tests/front/asked.rs`.
