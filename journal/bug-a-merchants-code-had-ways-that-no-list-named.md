# A merchant's code reached hidden rows by ways that the list of suspects lacked

Kind: bug. Area: security. Status: fixed.

An independent test of [the first fix](bug-a-merchants-code-ran-with-the-platforms-rights.md), run by a model, got at a hidden row in more ways. [A later rule](bug-a-merchants-code-ran-unasked.md) has replaced this fix, and mended most of what its last section lists.
It used a domain's check on a PL/pgSQL variable, a row type, a namesake whose code was on a partition or a child, an overload that came first, a later partition, `LIKE`, and a ledger's default.
It replaced a trigger's function after the table had been cleared, moved a table to another schema, and dropped a table's only policy.

## The cause and the fix

Suspects were the places where code had been put, and code can be copied or reached from elsewhere. Now a merchant's functions and domains are noted when they are written, and judged where they run.
One is a suspect whenever it runs with a third role's rights, however it was reached. One that has been on another's table is a suspect in any other role's statement, until it is given an owner itself.

A wider rule was weighed: no function of the merchant's in any other role's statement that uses a hidden row. It would stop a clerk or the platform from using the merchant's own tables and functions, which the manual allows.
Nor can the older notes go. A default that calls the platform's own helper, or a policy, needs no function of the merchant's.

Besides, a suspect table's partitions count as it does, a name is freed when its schema changes, the loss of the last policy is a change, and PL/pgSQL's conversions report their domains.

The first fix also refused too much. The administrator can again add a policy to a table that a merchant has secured and so owns, and a merchant's statement that borrows no rights may use the tables that it has made suspect.

## Tests

`crates/front/tests/front/hidden_rows.rs` has the new ways and uses. `reserved.rs` has the last policy, `LIKE`, and what must still work.

## What it costs

- A database in which a merchant has written a function or a domain's check now stores rights, so its statements note the ids that they use.
- The platform's definer gets 42501 if it runs a merchant's harmless function in a statement that uses a hidden row, even as a trigger of the merchant's own table.

## What is left

- Suspect code can set `search_path` for the platform's session, whose later writes then land in the merchant's table.
- Outside a definer, the platform's own statement can still reach an overload that came first, as in PostgreSQL. `LIKE` copies a default that calls only the platform's functions, with no note.
- The administrator's statement that writes a table which a merchant has secured, and reads one that hides rows from that merchant, gets 42501 until the first has been given an owner.
- Nothing is noted before format 15, and until then `OWNER TO postgres` does not settle whose rights a cascade has.
- A merchant that owns its restored ledger can block the take-over, and then drop the ledger.
