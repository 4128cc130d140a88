# Any definition gave its role every enum

Kind: bug. Area: security. Status: fixed.

An independent test of a3d88760, run by a model, had a role with only CONNECT send `DROP TABLE IF EXISTS` for a table that was not there. It could then drop
any enum with its columns, or swap the labels `paid` and `unpaid`.

## Cause

A definition ended by giving an owner to each object whose id was above the catalog's last. The ids of enums and composite types are in ranges of their own, above every other, so they always looked new.

## Fix

An object is new if the catalog before the definition lacks it. `a_role_that_lacks_one_privilege_is_denied_what_postgres_denies` begins each of its transactions with that DROP.

## Owners that were stored wrongly

Nothing stored tells a taken type from one that its role made.

| Option | Why not |
|---|---|
| Only list them for the administrator | The taker keeps them until somebody reads the list |
| Give every type back to the database | A role that made its own types could no longer migrate them |
| Judge each owner at every read, for ever | `OWNER TO` could never name an unlikely owner |

So we judge them until this build first stores the database's rights. An owner stands if it has CREATE on the type's schema, and nothing of another role's uses the type. At first we looked only at columns, and an independent test, run by a model, dropped a view and a check by their enum.
Now any column, field, parameter or stored text counts. In an expression the name must stand where a type can, since a test of the upgrade lost `status` to a column of that name. That is too slow for every statement, so it is done only for definitions and the catalogs. Otherwise the type goes to the
schema's owner. A role that could have made an unused type keeps it, and the changelog has the query that lists those. `pg_type` showed `postgres` for every owner, and now shows the real one.

What we store ends with one more byte, which says that the owners are sound. a3d88760 passes over it, so it needs no new format. If that build stores the rights again the byte is gone, which is right, since it may have taken the types again.
The test is `no_role_keeps_what_an_earlier_build_gave_it_by_mistake`, on a bucket that a3d88760 wrote.
