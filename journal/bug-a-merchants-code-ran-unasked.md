# A merchant's code ran unasked in the platform's statements, and kept a hold on its session

Kind: bug. Area: security. Status: open.

An independent test of [the second fix](bug-a-merchants-code-had-ways-that-no-list-named.md), run by a model, still got at a hidden row in four ways.
A trigger set `search_path` in the platform's session, whose later writes landed in the merchant's table. The platform's own statement reached an overload that the merchant had made first.
`LIKE` copied a default that called the platform's helper. And whatever a merchant had attached before format 15 was not noted at all.

## The cause

Both fixes noted, at each of a merchant's definitions, the places from which its code might be reached: namesakes, operators, foreign keys, tables that it had been on.
Such a list depends on the order of definitions, and begins with format 15. And the rule guarded only tables, though a session holds their rows too.

## The fix

One rule, in `rights/reach.rs`, judged as a statement runs: **code that nobody has asked for is a suspect, and its statement gets at nothing that is hidden from its author.**

- *Who wrote it* is its owner or its maker, which format 14 already records. So the notes of namesakes, operators, cascades and attached functions are gone. Notes remain only for what a merchant changes of another's.
- *Asked for* is what PostgreSQL would run too: the client's own text, or another role's view or policy, names it, and the name has no rival. The binder says so of each need.
- *Hidden* now takes in the session: its settings, temporary tables and `current_query()`. A change of `search_path` and a temporary namesake are refused even before there is a policy, since a pooled session outlasts a migration.
- A maker may be the platform's pool. A merchant is noted as one when it writes code. For any other maker the database asks the session, as it does for definers, and `View::merchants` brings the answer.

| Option | Why not |
|---|---|
| Refuse the first policy until every change has been looked over | One harmless trigger fails a fleet's migration, and policies that exist are not covered |
| Run no suspect at all in another role's statement, once there is a policy | Simplest, but one harmless trigger then stops that merchant's payments |
| Count all of a merchant's code, asked for or not | A clerk could not use the merchant's own tables and functions |
| Do not count a policy or a view as asking | Tried. It failed the test in which the platform's policy calls a merchant's function, as PostgreSQL allows |
| Trust only code that the platform has vouched for | Every upgraded database with row security would fail until someone had |

## Tests

`crates/front/tests/front/hidden_rows.rs` has six more deeds, four more ways and the platform's uses that meet them. It also runs stories in which nothing is noted, as before format 15.
Those and a sweep found three holes in the first draft: a trigger's `WHEN` passed for the client's text, a deferred trigger was not told who the merchants are, and a merchant's own `REASSIGN OWNED` erased it as a maker.

## What it costs

- Where there is row security or a merchant's code, a statement that reads the rights reads the makers too. Databases without rights do nothing more.
- Where the pool made a function and another role owns a table with row security, a third role's statement may be sent twice, once a minute for each node.
- A harmless trigger that a merchant put on your table under an earlier release now gives 42501 in a statement that uses a hidden row, until its function is given an owner.

## What is left

Before format 15, nothing recorded who *changed* an object. A replaced function, a table put in the place of the platform's, a policy, or a default that calls only the platform's functions looks like the platform's own work.
So does anything of 0.2.0, which recorded no makers. `known_bug_a_function_that_a_merchant_replaced_before_format_15_passes_for_the_platforms` shows it.
Code from before format 15 also passes in the very transaction that gives its database the first row security.
