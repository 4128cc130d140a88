# `migrate` could build a large index and leave no line in the ledger

Kind: bug. Area: operations. Status: fixed.

**How it showed.** A file that is too large for an ordinary transaction is claimed by marking the line of its first failure as applied. If a run with another folder applied a file in between,
it deleted that line. The index was then built with no record, out of order, and a later run could build it again.

**Cause.** The claim is an `ALTER TABLE`, whose guard looks at one line at a time, and so could not miss its own.

**Fix.** Whoever deletes that line adds an applied one. The guard now fails on any applied line but those of the files before. It costs nothing.

**Test.** `a_file_builds_an_index_larger_than_memory_allows_once`.
