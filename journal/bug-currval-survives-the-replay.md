# COMMIT stored a currval that its own replay had not drawn

Kind: bug. Area: sql. Status: fixed.

**How it showed.** A transaction inserted a parent, and then a child with `currval`. After another session's write, the child referred to a stranger's
row, or to none.

**The cause.** The session learns `currval` from the first run's answers, but the digest that the replay is compared by left out what was drawn.

**The fix.** It is in the digest. A transaction whose replay draws otherwise now gets 40001, even if it has not asked for `currval` yet, since its
session still could.

**The test.** The story `a_replay_draws_less_than_currval_has_told`.
