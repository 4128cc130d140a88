# Limits were lifted by rights that were given elsewhere

Kind: bug. Area: security. Status: fixed.

An independent test of a3d88760, run by a model, found that a role with a long timeout `IN DATABASE sandbox` kept it for statements that it sent from there to `live`, which had a short one.
A setting for a role overrides a database's, and the one for the connected database counted as the role's. It may now only lower the limit of a database that has its own.

The same test suspected that `GRANT CONNECT ON ALL DATABASES` lifted the default `write_rate`, and it did. Any privilege on all databases but SELECT made a role the platform. CONNECT no longer does.

The tests are `a_limit_for_the_connected_database_lifts_no_others` and `connecting_to_every_database_lifts_no_default_limit`.
