# A listener of the fleet misses channels that have a dot

Kind: bug. Area: sessions. Status: open.

An independent test of notifications, run by a model, found that `LISTEN "invoice.paid"` on `postgres` succeeds, and hears no merchant. So does a name with its database that is over 63 bytes.

There a dot follows a database's name, so that no merchant can notify in another's. Delivering such a channel from every database would let `m2` be heard by a listener on `"m1.outbox"`.
Refusing a name whose first part is no database would stop `postgres` from using such channels itself, and from listening for a merchant that is yet to be created. A form for all databases would be a new feature. None has been built.

The test is `known_bug_a_listener_of_the_fleet_misses_a_channel_with_a_dot`.
