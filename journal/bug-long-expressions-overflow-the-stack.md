# A thousand ORs overflowed the stack

Kind: bug. Area: sql. Status: fixed.

**How it showed.** A materialized view or a MERGE with 917 ORs aborted the node. So did a syntax error after a long chain, and nested calls of functions in SQL.

**Cause.** The parser lets through trees up to 10,000 levels high, which could just be dropped on an empty stack of 2 MiB, but not copied. And a function's body goes in
place of its call, so the tree that is evaluated can be as high as the product of what was written.

**Fix.** The bound on tokens is now the one bound on syntax trees, and every thread that sees a statement has `host::STACK_BYTES`, in the simulator too. A lower check, which refused
200 ORs in a view under a search path, is gone. A qualified name counts as one token. An expression that we evaluate ourselves is never built higher than SQLite's bound of 1,000,
and beyond that the client gets 54001.

**The bounds together.** The binder counts one depth across queries, views, functions and domains, and only the chain at each level comes on top of that. We nested the longest chains and UNIONs in each other through all of those,
and tried chains of foreign keys, types and JSON values. No node died, and the deepest stack of a development build was 6 MiB of 128. An optimised build's frames would have to be twenty times as large.
`views_and_functions_of_the_highest_trees_fit_the_stack_together` keeps one such case.

**Cost.** Address space. Only the part of a stack that has been used takes memory, and a thread for long statements gives it back when it has been idle for ten seconds.

**Tests.** `the_highest_trees_fit_the_stack`, which has half of a node's stack, `a_node_has_stacks_for_the_longest_chains`, `a_thousand_ors_work_wherever_a_condition_does` and `functions_cannot_build_a_higher_tree_than_sqlite_takes`.
