# Two merchants' oids can overlap

Kind: bug. Area: sql. Status: open.

It was listed as a limit of [moving oids by a hash](bug-the-oid-of-a-type-was-read-in-another-merchant.md). An independent reading of a3d88760, by a model, called it a wrong answer.

**Test.** `known_bug_two_of_40_000_merchants_have_the_same_oids`.

## What was mended

A session remembers the types that it has described, and took a number for such a type even if the path led to another database with that range, or it had since read that one's catalog. It now refuses both:
`a_type_that_was_described_earlier_is_not_taken_for_another_merchants`. A driver's lookup still follows the latest description.

## What is left

An oid whose database the session has not met is refused, unless it falls in the range of one that it has met.

These were worked out on paper, and none was built.

| Option | Outcome |
|---|---|
| A better hash | 40,000 ranges of 300 oids, among 436 million, overlap in about 1,100 pairs whatever the hash |
| Space numbered names evenly | It helps only names such as `m00042`, and would change every oid that a pool has kept, when the upgrade is finished |
| Refuse an oid that lies in two databases' ranges | Each lookup would list all databases, and one merchant in twenty would have its driver's lookups of types refused for good |
| Refuse an oid that this connection was not given | Pools keep types across connections. And the connection may have been given the other's |
| Have `CREATE DATABASE` draw its range from a table of the cluster | It would work. But sessions work out a range from the name alone, so each node needs a copy of that table, and each creation, copy and restore must write it |

That reading also listed rare regular expressions, but [those had been mended](bug-differences-were-listed-and-not-refused.md). We sent 386,000 more random patterns with nested groups to both servers. Each got PostgreSQL's answer or, for about half, 0A000.
