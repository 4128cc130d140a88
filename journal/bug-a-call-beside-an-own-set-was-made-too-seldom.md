# A function that writes was called too seldom beside a user's set

Kind: bug. Area: sql. Status: fixed.

**Found by** a comparison with PostgreSQL, while [volatile calls](bug-volatile-calls-ran-out-of-turn.md) were being put in turn.

`SELECT writes(id), twice(id) FROM src` stored 26 rows, and PostgreSQL 39. It works the other outputs out once more than a set has rows. We move a user's set-returning function to `FROM`, so the rule for a built-in's never saw it.

Both now have the one rule in `sql/src/bind/select.rs`: a call there that goes on to write gets 0A000, as docs/functions.md already said. One that only reads or computes runs as before. We did not copy the extra call, which nobody can want.

The test is `a_call_beside_an_own_set_is_made_as_often_or_refused`, which puts each kind of call in four such forms. We first made it one of the places of `answers/turns.rs`, but most readers there refuse a user's set anyway. That draft drew other pairs of places, and so found [another difference](bug-a-large-list-for-in-makes-all-its-calls.md).
