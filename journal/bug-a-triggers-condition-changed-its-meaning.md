# A trigger's WHEN was read by each writer's settings

Kind: bug. Area: sql. Status: fixed.

Found by an independent test of a3d88760, run by a model.

**How it showed.** A trigger that guarded a closed period with `OLD.at >= '2027-02-01'` was made in Tokyo, and let a writer in UTC through. After an enum's label was renamed, a trigger that spelt it failed every UPDATE.

**Cause.** The condition runs as stored code does, so its constants were read at each run. And the two passes that check all stored texts, after a rename of a name or of a label, had never been told of triggers.

**Fix.** When a trigger is defined, the binder lists each constant that writers would read differently. It is read once, by the author's settings, and stored with the year first and its offset.
Both passes now bind the condition, so a rename that would break it is refused.

**What the first fix got wrong.** It bound every stored condition in UTC. An independent test, run by a model, found that a trigger of a3d88760's with `'today'` or `'25/12/2025'` then failed every write,
and that `'03/04/2026'` changed its month. Such a condition has lost its author's settings, so it is now read as before, by each writer's, until it is defined again.

**Test.** "A trigger's condition keeps its meaning", in `answers/cases/turns.sql`.
