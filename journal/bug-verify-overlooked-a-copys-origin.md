# `verify` passed a copy whose past could not be read

Kind: bug. Area: history. Status: fixed.

**How it showed.** A copy's moments before its first snapshot stand on a snapshot of its template. With that lost, reading them gave XX001, and `verify` found no fault with the copy.

**Cause.** `verify` replays each stretch of history, but a copy's first change only names its origin, and reads nothing.

**Fix.** Where a replay ends on a borrowed snapshot, `verify` checks that snapshot, its pin, and that its pages are there. That reads one more index for each copy.

**Test.** `it_names_a_copy_whose_past_stands_on_a_lost_snapshot`.
