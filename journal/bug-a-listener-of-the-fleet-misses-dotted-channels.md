# A listener of the fleet missed channels that have a dot

Kind: bug. Area: sessions. Status: fixed.

An independent test of notifications, run by a model, found that `LISTEN "invoice.paid"` on `postgres` succeeded, and heard no merchant. So did a name with its database that was over 63 bytes.

A dot was always taken to follow a database's name, so that `m2` could not be heard by a listener on `"m1.outbox"`. Now it is taken so only if there is such a database, and the role has a grant on it.
The session asks at LISTEN, and again before it passes on such a notification, at most every 2 s. Once the answer is yes it stays so. A notification always comes under its own database's name, so none is forged meanwhile.
A long name is compared as LISTEN has cut it.

Refusing a name whose first part is no database would have stopped listeners for a merchant that is yet to be created.

The test is `a_dot_names_a_database_only_if_there_is_one`.
