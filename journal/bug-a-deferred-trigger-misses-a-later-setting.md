# A deferred trigger missed a later SET

Kind: bug. Area: sql. Status: fixed.

It was listed as a difference. An independent reading of a3d88760, by a model, called it a wrong answer.

**How it showed.** A transaction wrote, set `app.actor`, and committed. A deferred audit trigger recorded the earlier actor.

**Cause.** COMMIT brought no settings, so the triggers ran with those of the last statement that had deferred one.

**Fix.** The session notes the settings under which it wrote each database. If they have changed by COMMIT, one more statement brings the new ones there.
That statement is a probe, because a probe cannot fail on a database that was dropped or never made, and a node of a3d88760 answers it too. Such a node ignores the settings.
The trigger keeps the role that deferred it, as in PostgreSQL 18.

We considered sending the statement that fires the triggers. It would have needed rights on each database, which a session that has changed its role since may lack.

At first the probe also followed `CREATE INDEX`, which could then no longer spill. A test of `migrate` caught that. The session's first temporary table counts as a change too.

**Cost.** One small allocation in a transaction that writes and is not a plain request. The probe is sent only after a change that a trigger could see, so not for the platform's `SET search_path`.

**Test.** `answers/cases/late_settings.sql`, against PostgreSQL.
