# `migrate` refused a folder that 0.1.0 had applied

Kind: bug. Area: operations. Status: fixed.

An independent test of a3d88760, run by a model, found that no further file could be applied if an old one was named like `0002.revert.fee.sql`, or had the comment `-- Revert`.

Every file was checked at every run, by rules that had become stricter. A file's fault now stops a run only if some database lacks that file, and still before any is touched.
An independent test of that change found that a database which was replaced during a run had such a file recorded, and not run. It now fails there.

The test is `a_file_that_an_earlier_release_applied_stops_only_a_database_that_lacks_it`.
