# COMMIT did its deferred work out of order

Kind: bug. Area: sql. Status: fixed.

Found by an independent test of the core, run by a model.

**How it showed.** With one session and no fault:

- A deferred trigger posted a payment's legs, and a second one that watched the legs fired in the middle of the first. An overdraft committed, and balanced legs were refused.
- If the first said `SET CONSTRAINTS ALL DEFERRED`, the second never fired.
- A deferred trigger found an `ON COMMIT DELETE ROWS` table already empty, so an acknowledged batch was never posted.

**Cause.** COMMIT ran `SET CONSTRAINTS ALL IMMEDIATE`, which changes every mode and checks the keys before it fires anything. PostgreSQL's changes no mode, and works through one queue until it is empty.
Our loop also went on from the last event's number, which a new event could be given again. And `ON COMMIT` ran with the check of the session's locks, which is the last statement, and so before all of this.

**Fix.** `fire_deferred` takes the first event that is due until there is none, for COMMIT and for `SET CONSTRAINTS` alike. Where a database has deferrable triggers, a broken key takes its turn in that queue.
The keys' last check follows, and then `ON COMMIT`, which fires no trigger.

**Test.** Three cases of `answers/cases/turns.sql`, from "What a deferred trigger defers waits for its end".
