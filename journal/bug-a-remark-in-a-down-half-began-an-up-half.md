# A remark in a Down half began an Up half

Kind: bug. Area: operations. Status: fixed.

Found by an independent test of the operator's tools, run by a model. It came with [exact markers](bug-migrate-guessed-at-markers.md), and was never released.

**How it showed.** A file of node-pg-migrate had "-- Up migration moved the rows here" in its Down half. `migrate` ran the DROP after it, and exited with 0.

**Cause.** A sentence that begins "Down migration" counted as prose, but one that begins "Up migration" was a marker. And any form could have a second Up half.

**Fix.** Both are prose once a statement has come. At first we made it so at the head of a file too, and an independent test of that, run by a model, had the undoing run after such a heading. In the two forms whose markers have no sign, a second Up is refused if statements follow it.

The same test gave a file the header "-- Up migration: ..." and "-- Down migration: see the other file". Nothing of it ran, and it was recorded as applied. Such markers may no longer leave out every statement.

**Tests.** `in_every_form_the_whole_up_half_is_run_or_the_file_is_refused` and `what_is_in_doubt_is_refused_by_its_line`.
