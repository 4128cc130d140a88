# A merchant learnt names that the platform's statement had brought

Kind: bug. Area: security. Status: fixed.

The manual of a3d88760 warned of this, and an independent test, run by a model, counted it as a leak. A statement that names `pg_roles`, `pg_database` or `current_setting` carries those lists to its database.
A merchant's default or trigger that ran in the same statement could read them, and store the names of roles and of other merchants.

Stored text and stored code now get what they would if the statement had brought nothing: 0A000, or an unknown role. A DO and the query of CREATE TABLE AS are the client's own. So are the settings of a session that connected to that database.
The binder marks each such call in stored text, since SQLite's callbacks cannot tell whose text called them. `a_merchants_code_sees_nothing_that_the_platforms_statement_brings_along` crosses seven readings with three places.

The same test suspected that `pg_has_role` confirmed another merchant's group, for a role that serves both. It did. A group now counts only if the asker may name it: `a_merchant_cannot_confirm_a_strangers_group`.
