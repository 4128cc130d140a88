# `-3 ^ -2 ^ 3` was grouped from the right

Kind: bug. Area: sql. Status: fixed.

The parser ties a sign to the whole power after it. `3 ^ -2 ^ 3` was refused for that reason, but a sign in front took another way through
the binder, which skipped the check. It now makes it. "signs in a chain of powers" in `answers/cases/translation.sql` shows it.
