# A wrong guess of the search path came back at every try

Kind: bug. Area: sessions. Status: fixed.

**Found by** an independent test of e8630075, run by a model. One merchant had dropped its own copies of two shared tables, and a busy one had not. The first one's transaction got 40001 in 20 tries of 20.

**Cause.** A node doubts by template that a statement stays in the first entry, and 64 statements of any merchant wore that doubt down. The session remembered only its last wrong guess.

**Fix.** The node also keeps the pairs of a database and a template that last went further, and only that database's own look-up removes one. Tracking every such template by database for good was rejected: one odd statement would cost a large fleet a look-up for each merchant.

**Test.** `one_merchant_does_not_bring_back_anothers_wrong_guess`.

**Cost.** A hash of the database's name for a statement under a path of several entries, and up to 65,536 numbers on each node. Beyond that they are forgotten, and each can cost one more 40001.
