# A damaged database stopped every DROP ROLE

Kind: bug. Area: security. Status: fixed.

An independent test of the operator's tools, run by a model, found it. No release had it.

**How it showed.** After `upgrade --finish`, one database with a lost object made every `DROP ROLE` give XX001, even for a new role.

**Cause.** [The survey](bug-drop-role-orphaned-objects.md) of the roles that each database names stopped at any error, and this one never passes.

**Fix.** The survey passes over a damaged database. A restore of it asks which roles it names, as every copy does.

**Cost.** If the operator puts the lost object back instead, that database is not surveyed again. A role that has no grant on it can then be dropped, as in the last release, and its objects there go to `pg_dropped_role`.

**Test.** `a_damaged_database_does_not_stop_the_survey_of_roles`.
