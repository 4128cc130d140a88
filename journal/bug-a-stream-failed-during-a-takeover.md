# A stream failed if it read on during a takeover

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** A `COPY TO` got 40001, "a node cannot be reached", just after its database's owner was killed. The manual says that streams go on.

**The cause.** A window was refused as promptly as any request. That suits a transaction, which its client sends again, but nobody can ask for the middle of a COPY.
The story that we had killed the owner between two requests, and a dead process is replaced at once.

**The fix.** Asking for a window changes nothing, so the client's node asks again for up to 30 s, unless the statement is cancelled or times out.
A request to make the pin again may arrive late, so after one has failed the transaction takes a new name for its pin.

**What went wrong.** The first fix missed cursors WITH HOLD, which reach the owner by another way. The new story failed in 10 of 40 seeds.

**The test.** `a_cursor_reads_on_during_a_takeover` kills, pauses or cuts off the owner in the middle of a FETCH.
