# `import` judged checks again

Kind: bug. Area: operations. Status: fixed.

An independent test of the tools, run by a model, found that `--follow` stops with 23514, and again when it is rerun, at rows that the source accepted. The checks were `made >= now()`, and `at::date = day` in Tokyo's zone. Nothing is lost.

The rows are applied as plain statements, later and in UTC, and a replica's writes skip no check.

A later test, also run by a model, found that a load stopped at a check which reads a table that is filled later, and a follower at a domain's `NOT VALID` check.

Both now write with `bucketbound.replica_checks = off`, under which a replica skips a table's checks, and those of its columns' domains. Writing as a replica takes CREATE, with which a role could drop them anyway.
The setting travels among the application's own, so no format changes. A node of the last release passes over it, and judges as before. A domain inside a composite type is still judged.

The source's zone would have mended only one case. Adding the checks as `NOT VALID` at the cutover would change the definitions.

It costs each stored row, and each stored value of a domain, the test of one flag.

The test is `no_check_that_the_source_has_passed_is_judged_again`.
