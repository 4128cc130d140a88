# A large list for IN makes all its calls, and PostgreSQL only some

Kind: bug. Area: sql. Status: open.

**Found by** `so_it_does_for_a_place_in_another`, in a draft that drew other pairs of places: 2 statements of 2,946.

`... OR id IN (SELECT ...)` has a subquery that calls a function which writes. We make the whole list, as PostgreSQL does when it hashes it. But if it expects more rows than `work_mem` holds, as it does of `generate_series` over a table, it reads only until it finds the row. It then made 1 call where we made 13.

No fix has been tried. PostgreSQL's count depends on its statistics and `work_mem`, so we cannot match it. To refuse every such subquery that writes would refuse the many for which the two agree.

The test is `known_bug_a_large_list_for_in_makes_all_its_calls`.
