# A live transaction lost its locks after ten minutes

Kind: bug. Area: committing. Status: fixed.

An independent test of a3d88760, run by a model, held a job for eleven minutes, with no timeout, and another worker was given it.

Locks end with their pin, and a pin that had not been used for ten minutes counted as forgotten.

A pin with locks now lasts as long as its claim, which its owner already asks about every two seconds. It keeps its old pages for that long. A pin without locks, such as an idle cursor's, still ends, and its transaction then gets 40001.

The test is `a_lock_lasts_as_long_as_its_transaction`.
