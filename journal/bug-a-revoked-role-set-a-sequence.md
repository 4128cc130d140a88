# A revoked role set a sequence

Kind: bug. Area: security. Status: fixed.

An independent test of the clients, run by a model, revoked a role's rights on a sequence while it had a transaction open. The role then called `setval` and rolled back, and the owner's next insert got 23505.

A transaction goes by the rights of its snapshot, and `COMMIT` checks its writes again. But a sequence is read and moved in the present, by a transaction of its own, which ran as the administrator.

A shortage now lists the roles whose rights it rests on, since one may be a function's owner, and its reservation checks them first (`sequence/uses.rs`). That is one more small query, only for a role whose privileges on the database do not suffice.
To fail at once would refuse a transaction that has granted the right itself. So it moves to the newest version, where the statement either gets 42501 or may go on.

The list is sent from format 13 on. An identity column takes no privilege on its sequence, so an insert that can no longer commit may still leave a gap there.

The test is `an_open_transaction_uses_a_sequence_only_by_rights_that_still_stand`.
