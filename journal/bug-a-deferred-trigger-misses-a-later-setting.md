# A deferred trigger misses a later SET

Kind: bug. Area: sql. Status: open.

It was listed as a difference. An independent reading of a3d88760, by a model, called it a wrong answer.

**How it shows.** A transaction writes, sets `app.actor`, and commits. A deferred audit trigger records the earlier actor.

**Cause.** COMMIT brings no settings, so the triggers run with those of the last statement that deferred one: `Owed::last_statement`.

**What is left to try.** No fix has been tried. If its settings have changed since its last statement in a database, the session could send one more that only carries them.

**Test.** `known_bug_a_deferred_trigger_misses_a_later_setting`.
