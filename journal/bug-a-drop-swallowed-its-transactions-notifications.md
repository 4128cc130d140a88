# A drop swallowed its transaction's notifications

Kind: bug. Area: sessions. Status: fixed.

An independent test of the connectors, run by a model, notified in a database and dropped it in one transaction. That committed, and a listener on `postgres` heard nothing.

Notifications ride on the transaction's image, and a drop began a new one with only the feed's rows. It now keeps them too, with the identity of the dropped database, so that no reader of a later one of that name hears them.
If the transaction also notifies in such a successor, all are heard only by roles that may read every database.

The test is `a_notification_outlasts_its_databases_drop_and_is_not_for_the_next_of_that_name`.
