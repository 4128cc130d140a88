# A pattern's group was filled where PostgreSQL leaves it out, or from another round

Kind: bug. Area: sql. Status: fixed.

**How it showed.** `regexp_match('INV-12', '(?:INV|INV-)(-)?\d+')` gave `{-}`, and PostgreSQL `{NULL}`. `(a|ab|b)*` and `(b|)+` kept another round, and `a(b){0}` had no group.

**Cause.** We refused a match if a group could begin or end later. But in PostgreSQL's match that group may take no part, and then there is nothing to compare. And a group
that repeats was held to its last round in all its rounds, so no other match was ever found, for it or for any group after it.

**Fix.** Each optional or repeated part that has groups gets a hidden group around it, which is compared like the others. A repeated group may be passed anywhere, and the match
is refused if its last round could begin elsewhere. An empty alternative counts as a quantifier.

**Cost.** Up to two more searches for each such part. Of random patterns 2 in 100 more are refused, and of 31 everyday ones none. In 530,000 random matches no group differed
from PostgreSQL's, where one in 10,000 did before.

**Test.** "A group that another way to the same match would leave out" in `answers/cases/admitted.sql`.
