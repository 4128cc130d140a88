# Two merchants' oids can overlap

Kind: bug. Area: sql. Status: open.

It was listed as a limit of [moving oids by a hash](bug-the-oid-of-a-type-was-read-in-another-merchant.md). An independent reading of a3d88760, by a model, called it a wrong answer.

**Test.** `known_bug_an_oid_that_was_described_is_taken_for_a_drivers_lookup`.

## What was mended

A session remembers the types that it has described, and took a number for such a type even if the path led to another database with that range, or it had since read that one's catalog. It now refuses both:
`a_type_that_was_described_earlier_is_not_taken_for_another_merchants`. A driver's lookup still follows the latest description.

An oid from another connection was taken for one of any database that the session had met, if it fell in that one's range. A session now remembers the oids that results have shown it, up to 2,048.
For any other, unless the query names a schema, it lists the databases and asks each whose range may hold the oid. That is about one among 40,000. If one has it, the query is refused:
`an_oid_from_another_connection_is_not_taken_for_that_of_an_overlapping_range`.

An oid that had been shown was then still trusted, wherever the path led. No byte tells such a query from `\d`, so both now get that check, unless the path leads to the database that showed it: `an_oid_that_was_shown_is_not_taken_for_what_it_meant_then`.
So each of `\d m1.t`'s queries lists the databases, and with 40,000 ranges of 300 oids about one table in forty is refused until the path is set.

## What is left

Two cases are still trusted. A driver looks up the types and columns that a description has just named, and a tool with a path asks about the oids that it got there. Neither can be told from a query by the same number from another connection.
To refuse them would shut some merchants out of their drivers or migrations for good. Only ranges that cannot overlap would mend both.

These were worked out on paper, and none was built.

| Option | Outcome |
|---|---|
| A better hash | 40,000 ranges of 300 oids, among 436 million, overlap in about 1,100 pairs whatever the hash |
| Space numbered names evenly | It helps only names such as `m00042`, and would change every oid that a pool has kept, when the upgrade is finished |
| Refuse an oid that lies in two databases' ranges | Each lookup would list all databases, and one merchant in twenty would have its driver's lookups of types refused for good |
| Refuse an oid that this connection was not given | Pools keep types across connections. And the connection may have been given the other's |
| Have `CREATE DATABASE` draw its range from a table of the cluster | It would work. But sessions work out a range from the name alone, so each node needs a copy of that table, and each creation, copy and restore must write it. And a million databases would have only 145 ids each, so ranges would have to be handed out in pieces |
| Refuse a trusted oid only if another database has an object of that very number and kind | It still lists all databases for each lookup. With 35 types each among 40,000 merchants, about one type in a hundred could never be looked up |
| Trust only the exact texts of known drivers' lookups | It mends the first case, fails drivers that are not on the list, and leaves the second |

That reading also listed rare regular expressions, but [those had been mended](bug-differences-were-listed-and-not-refused.md). We sent 386,000 more random patterns with nested groups to both servers. Each got PostgreSQL's answer or, for about half, 0A000.
