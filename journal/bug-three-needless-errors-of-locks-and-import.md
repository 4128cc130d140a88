# Two fixes brought needless errors

Kind: bug. Area: committing. Status: fixed.

Independent tests of those fixes, run by models, found them. a3d88760 has neither, and neither stored anything wrong.

`UPDATE ... RETURNING` did not wait for a row that a handler had given up. And 300 locks in another table gave 40001 to a reader that locked late. [A later entry](bug-locks-missed-rows-and-waits-failed.md) has their causes, fixes and tests, and what is left of the second.
