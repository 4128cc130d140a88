# Two locks are accepted and exclude nobody

Kind: bug. Area: sql. Status: open.

An independent test of a3d88760, run by a model, found both among the manual's differences from PostgreSQL. Nothing wrong is stored.

- A role that may only read can say FOR UPDATE. It keeps no lock, since it has no right to keep writers waiting (`Part::keeps_locks`). PostgreSQL gives 42501, which `permit::check_reader` could do too. But the manual allows the statement, so that needs an upgrade step.
- A definition lists no locks, and so passes LOCK TABLE. It should want ACCESS EXCLUSIVE on each table that it alters. That would also make migrations wait behind every open writer, as PostgreSQL's do.

No fix has been built. The tests are `known_bug_a_reader_is_told_that_it_has_locked_a_row` and `known_bug_a_definition_passes_lock_table`.
