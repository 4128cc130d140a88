# An index could depend on the time zone

Kind: bug. Area: sql. Status: fixed.

After `ALTER at TYPE timestamptz` under an index on `at::date`, a `DELETE` took rows that its `WHERE` did not match. A unique index on
`account || at` took the same row once from each zone.

Expressions were checked for immutability only when an index was defined. Now every build of an index checks them, and fails with 42P17.
`||`, `quote_literal` and `quote_nullable` of any type claimed to be immutable, and are now as stable as that type's cast to text. An index
of this kind that is already stored is not repaired: drop it.

"nothing that is stored depends on the zone" in `answers/cases/translation.sql` shows it, and
`immutable_overloads_depend_on_neither_the_zone_nor_the_clock` tries every other function.
