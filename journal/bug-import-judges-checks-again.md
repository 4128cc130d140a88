# `import` judges checks again

Kind: bug. Area: operations. Status: open.

An independent test of the tools, run by a model, found that `--follow` stops with 23514, and again when it is rerun, at rows that the source accepted. The checks were `made >= now()`, and `at::date = day` in Tokyo's zone. Nothing is lost.

The rows are applied as plain statements, later and in UTC, and a replica's writes skip no check.

No fix has been built. The source's zone would mend only the second, and rows without a key are found by their text in UTC. Adding the checks as `NOT VALID` at the cutover would fail the comparison of definitions.
What is left to try is a setting with which a replica's writes skip checks that are not immutable. It travels with each statement, so it needs a new format.

The test is `known_bug_a_follower_stops_at_a_check_that_the_source_has_passed`.
