# A live transaction lost its locks after ten minutes

Kind: bug. Area: committing. Status: fixed.

An independent test of a3d88760, run by a model, held a job for eleven minutes, with no timeout, and another worker was given it.

Locks end with their pin, and a pin that had not been used for ten minutes counted as forgotten.

A pin with locks now lasts as long as its claim, which its owner already asks about every two seconds. It keeps its old pages for that long.

The test is `a_lock_lasts_as_long_as_its_transaction`.

A pin without locks now lasts as long as its transaction too, so an idle cursor keeps its rows, and their old pages. The test is `an_idle_cursor_lasts_as_long_as_its_transaction`.
