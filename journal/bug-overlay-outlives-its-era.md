# A sequence gave a value twice after a payment aborted

Kind: bug. Area: sql. Status: fixed.

**How it showed.** A migration had redefined a sequence and was still open. A value was granted on top of a payment that then aborted. After the
migration's COMMIT that value was given again.

**The cause.** The rewind put back the very version that the migration had run on, so COMMIT kept its overlay. That was made in the earlier era, and
had dropped the ceiling without skipping to it.

**The fix.** An overlay is kept only in the era in which it was pinned. After a rewind, the open transactions of that database run again at COMMIT, as
most would anyway.

**The test.** The story `a_redefinition_outlasts_a_rewound_reservation`.
