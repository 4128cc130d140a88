# A first role that was rolled back made later grants fail

Kind: bug. Area: security. Status: fixed.

A model found it while following a lead, that a view given to a role whose creation was rolled back gives 42501. That did not show, after `ROLLBACK` or after `ROLLBACK TO`.

**How it showed.** In a cluster with no roles, `SAVEPOINT s; CREATE ROLE r; ROLLBACK TO s` made a later statement that named a role fail with 3D000.

**Cause.** The session still took its transaction to have changed the roles, and read their database there, which no longer existed.

**Fix.** A savepoint restores that flag.

**Test.** `a_role_that_was_rolled_back_is_a_missing_owner_like_any_other`.
