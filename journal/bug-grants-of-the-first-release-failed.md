# Grants that 0.1.0 took began to fail

Kind: bug. Area: security. Status: fixed.

An independent test of a3d88760, run by a model, sent six forms of GRANT and REVOKE that 0.1.0 documents as changing nothing. Five failed and one took a right away, with no step in the changelog.

| Form | Now |
|---|---|
| `ON ALL SEQUENCES IN SCHEMA m1`, from `postgres`, to grant or revoke | Carried out in that database |
| `WITH GRANT OPTION`, to a role that owns the object | Taken, since it adds nothing |
| `GRANT USAGE ON SCHEMA public`, to a role that the merchant may not name | A warning, the same whether or not the role exists. Everyone has that privilege |
| `REVOKE ... ON FUNCTION ... FROM PUBLIC` | Takes effect, as its author meant. The changelog has the step |
| `REVOKE ... ON TYPE` | Still 0A000, since we would not enforce it. The changelog has the step |

On the way we found that `REVOKE ... ON ALL TABLES IN SCHEMA m1 FROM PUBLIC`, from `postgres`, succeeded and left PUBLIC its grants. It now takes them.

The test is `grants_that_changed_nothing_in_the_first_release_are_taken`.
