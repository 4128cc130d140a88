# The slow log showed the value of a function's setting

Kind: bug. Area: security. Status: fixed.

An independent test of the operator's tools, run by a model, found the value of `CREATE FUNCTION ... SET app.key TO "word"` in the log. A value that is written as a name was hidden only in `SET`, and in `ALTER ROLE` and its kin. It now is in the definition of any routine.

The test is `a_functions_settings_are_hidden_too`.
