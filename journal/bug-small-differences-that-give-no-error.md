# Small differences that give no error

Kind: bug. Area: sql. Status: open.

Each was listed as a difference or a limit. An independent reading of a3d88760, by a model, called them wrong answers. No fix has been tried since.

| What | The account | Test |
|---|---|---|
| Two merchants' ranges of oids can overlap | [The oid of a type](bug-the-oid-of-a-type-was-read-in-another-merchant.md) | `known_bug_two_of_40_000_merchants_have_the_same_oids` |
| Two transactions can share a `txid_current()` | It is made of the time and 11 bits of the session's process. More bits would need a number that only one live node has | `known_bug_two_transactions_of_one_microsecond_share_a_number` |

That reading also listed rare regular expressions, but [those had been mended](bug-differences-were-listed-and-not-refused.md). We sent 386,000 more random patterns with nested groups to both servers. Each got PostgreSQL's answer or, for about half, 0A000.
