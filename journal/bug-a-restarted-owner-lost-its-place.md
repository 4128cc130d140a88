# An owner that was back in eight seconds had lost its place to cold spares

Kind: bug. Area: ownership. Status: fixed.

**Who found it.** An independent test of e8630075, run by a model.

**How it showed.** Four owners had caches that were two thirds full. One was restarted on its disk, and stayed a spare. Where the data asks for the most owners, a rolling upgrade would have left every warm disk behind.

**The cause.** The rule for full or busy owners counted only those that were present, acted after 3 s, and made its list of them alone.

**The fix.** Every list keeps an owner that has been absent for under 30 s, and its cache counts as there. Load still adds owners meanwhile, beside it.

**The test.** `a_restarted_owner_keeps_its_groups_however_full_or_busy_the_rest_are`.

**What it costs.** If the owner is gone for good, the others' caches are overfull for 30 s and not 3.
