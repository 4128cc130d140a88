# A logarithm panicked after its statement was stopped

Kind: bug. Area: sql. Status: fixed.

`calls::every_function` failed once, on a busy machine, with an integer overflow in the logarithm of a `numeric`. It did not come again, so the cause is inferred from the code:
once a statement is stopped, arithmetic ends early with a meaningless value, and `ln_exponent` turned that into an exponent out of range. It now clamps the exponent.
