# A dump compared rows of citext as text

Kind: bug. Area: sql. Status: fixed.

An independent test of the clients, run by a model, restored a view with `(email, branch) = ('ann@x', 1)` into PostgreSQL, where it lost rows.

A dump has an empty search path, so `citext`'s operators must name their schema. We looked only at the type of a whole side, and a row has none.

One operator cannot name two schemas. So each pair of members that is compared as `citext` is now spelt in `lower()`, which is how `citext` compares. That also serves for order, `BETWEEN`, lists and subqueries.

The test is the view `paired` in `a_restored_definition_means_what_its_original_did`.
