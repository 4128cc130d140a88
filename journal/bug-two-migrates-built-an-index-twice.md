# Two copies of `migrate` ran a `CONCURRENTLY` file twice

Kind: bug. Area: operations. Status: fixed.

An independent test of a3d88760, run by a model, found that the slower of two runs built an index again after a later file had dropped it. Such a file is no part of a transaction, and was sent before its guard.

The run now takes an advisory lock, tries the guard, sends the file and claims it, all on one connection. Trying the guard without the lock would only narrow the race. It costs two commits more for each such file.

The test is `a_run_that_is_overtaken_does_not_build_an_index_again`.
