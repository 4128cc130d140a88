# `RESET ROLE` came too late for a deferred trigger

Kind: bug. Area: sessions. Status: fixed.

An independent test of clients, run by a model, sent `SET ROLE clerk; INSERT ...; RESET ROLE` without `BEGIN`. The deferred trigger ran as the clerk, missed rows under row security, and let a cap be passed.

**Cause.** A reset took effect before the next statement, and an implicit commit is none. **Fix.** It takes effect at once, as `SET` does.

**Test.** `answers/cases/late_settings.sql`.
