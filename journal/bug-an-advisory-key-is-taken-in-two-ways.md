# An advisory key cannot be taken in both ways

Kind: bug. Area: sessions. Status: open.

A review of a3d88760's manual, by a model, found this among its notes. If a client takes a key in a statement of its own, and stored code takes the same key, one gets 0A000, even after the client has released it. Nothing wrong is stored.

The client's lock is a record in the database, which stays until somebody asks its session whether it still holds it. The other is a row lock in the owner's memory. The engine cannot ask a session, and the errand that writes a record does not know its session's open transaction, so it would wait for itself.

No fix has been built. The engine should hand the records that it meets to its session, which would wait for them or remove them, and run the statement again.

The test is `known_bug_stored_code_is_refused_a_key_that_a_client_has_released`.
