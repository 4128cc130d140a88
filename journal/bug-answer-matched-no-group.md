# An answer matched no group, and its node panicked

Kind: bug. Area: committing. Status: fixed.

**Symptom.** "Only its own task ends a group", in 2 of 300 seeds of `storm_with_leased_reads`. The node stopped. No answer was wrong.

**Cause.** Answers are [grouped by their gate](lanes.md). A deferred gate was kept out of groups, but only until it had been joined to one of the log's.
`Gate::is` compared only gates that had come from the log, so a joined one differed even from itself, and its task found no group.

**Fix.** `Gate::is` compares what the gates wait for.

**How it got in.** Four seeds of each story and 600 plain storms had passed. That is too few for a change that every transaction goes through.

**Tests.** `a_deferred_gate_is_the_one_that_it_has_joined`, and that story.
