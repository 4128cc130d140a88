# Dumps changed what definitions meant, or did not restore

Kind: bug. Area: sql. Status: fixed.

An independent test of the tools, run by a model, restored our dumps and compared the answers. The catalogs spell a stored text again, and each of these was a slip in that.

| What showed | Fix |
|---|---|
| `archive.orders.id` was taken for a nearer `orders` | An entry knows its table's schema |
| `unnest` of rows lost all fields but one | It is given as written |
| `B'000'` and `x'10'` were taken for strings, and `bit` meant `bit(1)` | They are constants of type `"bit"` |
| A column hid the keyword of its name, and an extension's set function had no schema | The keyword comes first, and the function is qualified |
| Text that is given as written compared `citext` as text in PostgreSQL | The binder reports each part's type, and `spell/operators.rs` qualifies the operators |
| A policy with a subquery kept its table's old name, so the restore dropped it and showed hidden rows | Policies are spelt as in PostgreSQL. One that is given as written gets today's name |
| A view was wrapped in a subquery, which has no key and cannot be written | Its stars are spelt out, and its outputs labelled, where that is enough |
| A function of format 12 with an empty `search_path` had `SET search_path TO` and nothing more | It is an empty name |

**Tests.** `a_restored_definition_means_what_its_original_did`, and `a_path_without_a_schema_is_spelt_as_an_empty_name`.
