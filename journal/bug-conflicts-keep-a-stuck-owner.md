# An owner whose creates all got 409 kept its databases

Kind: bug. Area: failover. Status: fixed.

**How it showed.** One node's creates were all answered with 409 and stored nothing. It served nothing, and was never replaced.

**The cause.** Each attempt, and the read after it, was answered promptly, so no request looked stalled. A trial also counted a 409 as an answer.

**The fix.** From its first empty conflict until it ends, a create counts as unanswered. A trial of such a create uses a key of its own, and must store it, so the
node stays cordoned while the fault lasts. The database is back after 11 s. A report of a stall has one more field in the peer format.

**The test.** The story `an_owners_creates_all_conflict`.
