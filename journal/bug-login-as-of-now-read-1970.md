# A login with `as_of=now` read 1970

Kind: bug. Area: history. Status: fixed.

**How it showed.** As a startup option or a role's default, `now` and `yesterday` were reckoned from the epoch.

**The cause.** Only SET told the setting the time.

**The fix.** A login does too, through the same function. It costs nothing.

**The test.** `a_login_as_of_now_reads_the_moment_of_that_login`.
