# `migrate` guessed where a file's undoing began

Kind: bug. Area: operations. Status: fixed.

An independent test of a3d88760, run by a model, found that `migrate` ran a Down half whose marker had a title, or followed a statement on its line. It also took `-- Upgrade` and `-- Downgrade` for markers, and dropped the rest of the file. Each time it exited with 0.

It judged every comment by its words alone, whichever tool the file was written for.

A file is now in the form of one tool, and only that tool's exact markers divide it. Any other comment that looks like a Down marker is refused if statements follow it.
So is a marker within a statement, a Down with no Up, and a statement before the Up. The command prints what it leaves out.

Later tests, also run by models, found Down halves that still ran after `-- Invoices !Downs`, `-- +goose Dwon` and `-- BEGIN DOWN`, and statements that were left out after `-- Down migration: see ...`.
Listing more headings would never end. So a comment with such a word anywhere in it is refused, if it stands between a statement and one that could undo it, and no marker follows. So is a Down with a title, and an unknown word after a tool's name.

The test is `in_every_form_the_whole_up_half_is_run_or_the_file_is_refused`, which crosses forms, comments and ends of lines. `what_undoes_a_migration_is_not_run` runs the command.
