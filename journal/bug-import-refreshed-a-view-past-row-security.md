# `import` refreshed a materialized view past row security

Kind: bug. Area: security. Status: fixed.

An independent test of a3d88760, run by a model, found that a materialized view came to hold hidden rows, if it read their table through a view. Only one that named the table itself was refused.

The check now follows views and functions to any depth, and keeps track of whose rights count at each step. PostgreSQL records nothing of a function's body, so that counts as using whatever its words name.

The test is `no_materialized_view_comes_to_show_hidden_rows`. Of 128 chains of views, functions and owners, exactly those must be refused from which PostgreSQL hides a row.
