# A trigger's WHEN was read by each writer's settings

Kind: bug. Area: sql. Status: fixed.

Found by an independent test of a3d88760, run by a model.

**How it showed.** A trigger that guarded a closed period with `OLD.at >= '2027-02-01'` was made in Tokyo, and let a writer in UTC through. After an enum's label was renamed, a trigger that spelt it failed every UPDATE.

**Cause.** The condition runs as stored code does, so its constants were read at each run. And the two passes that check all stored texts, after a rename of a name or of a label, had never been told of triggers.

**Fix.** Its dates are respelt when it is defined, as a check's are, and it is always bound in UTC with the year first. Both passes now bind it, so a rename that would change it is refused.
A condition that a3d88760 stored has lost its author's zone, and is read in UTC.

**Test.** "A trigger's condition keeps its meaning", in `answers/cases/turns.sql`.
