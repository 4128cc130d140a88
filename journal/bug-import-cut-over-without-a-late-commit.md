# `import --follow` cut over without a late commit

Kind: bug. Area: operations. Status: fixed.

An independent test of a3d88760, run by a model, found that with `--databases`, each database was followed only until it alone had been quiet for a second. A commit to it while another was still busy was left behind.

All databases now go through each round of the cutover together, and it ends only after a round in which none was written. A new database that matches stops it too.

The test is `a_database_that_was_quiet_is_followed_until_all_are`.
