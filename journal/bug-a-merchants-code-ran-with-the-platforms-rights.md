# A merchant's code ran with the platform's rights, and showed it hidden rows

Kind: bug. Area: security. Status: fixed.

An independent test of e8630075, run by a model, found ten ways for a role with `ALL ON DATABASE` to get at rows that the platform's policy hides.
It put a default, a check, a trigger or a policy on the platform's plain table, or replaced that table, and waited for a payment or called the platform's `SECURITY DEFINER` function.
It refreshed the administrator's materialized view, took `security_invoker` off a view, or had a cascade fire its own trigger.

"No owner" meant two things: that any role with `CREATE` may edit the object, and that the object runs as `postgres`. `define/reserved.rs` listed the ways to abuse that, and the list was short.

## After the policy

PostgreSQL's rule now holds wherever another role's table has row security: a role changes only what it owns or has made. That adds tables and schemas' names to what is reserved.
So in such a database a merchant loses `ALTER` on the tables that a migration or 0.2.0 made, until it is given them.

## Before the policy

The rule above leaves whatever the merchant attached earlier, and a migration that adds a policy always comes later.

| Option | Outcome |
|---|---|
| PostgreSQL's rule in every database | The manual lets a merchant put triggers on migrated tables, and most databases never get a policy |
| Bind all of a merchant's code by its own policies too | A clerk or the administrator who calls a merchant's function would get other answers than in PostgreSQL |
| Refuse the first policy while the merchant has changed anything | Sound, but one harmless trigger would fail a migration |
| Run such code as its author | A default may call the platform's own helper, and a policy needs no function at all |
| **Note what it changed, and refuse the statement that would run that beside a hidden row** | Chosen |

The notes are the *suspects*. `define/suspects.rs` finds them by comparing catalogs, so it knows no kinds of statement. `rights/suspects.rs` has the one rule. Naming an owner clears a suspect.
Only the table that is to get the policy is refused at once, since the merchant's trigger on it would see every row.

Writing the generator showed more ways, each of which PostgreSQL stops by a privilege that `ALL ON DATABASE` implies here:
an overload or a temporary view that the platform's definer takes for its own, a partition of the platform's table, an `AFTER` trigger behind a cascade from it, and a clerk to whom the merchant grants `TRIGGER`. All are suspects.
Reading the code showed two more. A merchant's definer counted as the platform when the platform called it. And a check's function could meet row security before the rights had been read.

## Cascades

An action on a table with no owner runs as its maker, or else as the caller, with `ALL` on the database. `postgres` is noted as a maker only for such tables.
Making the maker the real owner would have named it in dumps, and stopped cascades once it was dropped. The note lacks its groups, so where a policy would bind it the answer is 42501, and never fewer rows.

## Tests

`crates/front/tests/front/hidden_rows.rs` tries each kind of definition before and after the policy, alone and in series, and then uses every table, view and function.
Before the fix, 117 of 205 single ways and 69 of 89 series got at the row. A sweep of 1,400 series then found one more: a temporary namesake of a view that the merchant had taken, and that so no longer counted as another's. `reserved.rs` beside it has what must still work.

## What it costs, and what is left

- In a database that has rights, a statement notes the ids that it uses. In one with row security and functions, every write reads the rights.
- A merchant's definition hashes the code of the catalog twice.
- Suspects are stored from format 15. What a merchant attached before the upgrade was finished is not noted, and nothing can tell it from what the platform attached.
- A dump has no notes. Whoever restores one answers for its code.
