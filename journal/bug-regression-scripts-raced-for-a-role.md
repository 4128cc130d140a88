# Regression scripts raced for one role

Kind: bug. Area: testing. Status: fixed.

**How it showed.** `./test scripts` failed once, at a `DROP ROLE` to which PostgreSQL answered "tuple concurrently deleted".

**Cause.** Four scripts run at once, each in its own database, but a role belongs to the whole server. Two neighbours, `collate.icu.utf8` and `collate.linux.utf8`, create and drop `regress_test_role`, and so does `foreign_data`.

**Fix.** `prepare_scripts.py` gives the first two a role each. Every statement is still compared. No other role is created by two scripts. A folder of scripts that was fetched earlier must be deleted to get this.
