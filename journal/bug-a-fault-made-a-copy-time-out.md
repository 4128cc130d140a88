# A fault made a copy time out

Kind: bug. Area: storage. Status: fixed.

Found by the simulator, in seed 1955 of `storm_of_copies_and_large_transactions`.

**How it showed.** `CREATE DATABASE ... TEMPLATE` got 57014, which tells a client not to try again.

**Cause.** A partial failure kept the new name's owner from the template's for six seconds. The clock of the client's node raced meanwhile, so its default timeout passed. A wait for a takeover that uses up a statement's time gives 40001, but a copy's waits did not.

**Fix.** A copy that is stopped after it has waited for over 4 s gets 40001. That is so for a cancel request too.

**Test.** That seed, in `long_storm::storm_of_copies_and_large_transactions`. No story steers into it yet.
