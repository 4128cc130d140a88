# A stopped logarithm never ended

Kind: bug. Area: sql. Status: fixed.

**How it showed.** After 3162682a, `logarithms_and_powers_may_be_stopped_at_any_step` ran for seven minutes, until we ended it.

**The cause.** Once a statement is stopped, long arithmetic gives zero. A logarithm's square roots were then zero, and its series was one of powers of -1. That used to end because products became zero too.
The commit made more products short, and short ones never ask whether to stop.

**The fix.** The series asks for itself. That of `exp` divides by a growing count, and so ends anyway.
