# A deadlock was found where there was none

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** Once, under faults, a transaction got 40P01 although all locked in one order. `storm_with_locks` took any error for the storm's doing. Once it refused 40P01, 6 seeds of 200 failed.

**The cause.** The cycle was real, but ours. A transaction lost its lock in the first database to a takeover, and locked the second. Its COMMIT then waited in the first for the new holder, which wanted the second.

**The fix.** A replay that meets a lock, where its transaction has lost its own, gets 40001 at once.

**Our wrong guesses.** Before we had those seeds, we blamed the search, and closed two ways in which it could err. Neither was this failure.

- **The graph was of sessions.** A lock, or a wait, outlasts its transaction if the notice is lost. It then stood for that session's next transaction.
  Asking whether the holder had ended covered only the foremost one, and only if its node answered. The graph is now of transactions. Only advisory locks still go by session.
- **A survey of the nodes is not of one moment,** and takes a second if one of them is silent. Waits younger than half a second were left out, which is a guess.
  Now a second survey must show the same waits. That costs a real deadlock one more round trip between nodes.

**The tests.** `a_lost_lock_makes_no_deadlock`, and those in `front/src/waits.rs`. `storm_with_locks` locks in one order under faults, and fails on any 40P01.
