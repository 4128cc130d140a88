# Small differences that give no error

Kind: bug. Area: sql. Status: open.

Each was listed as a difference or a limit. An independent reading of a3d88760, by a model, called them wrong answers. No fix has been tried since.

| What | The account | Test |
|---|---|---|
| Rare regular expressions match differently | [A second look at answers](a-second-look-at-answers.md) | None |
| Two merchants' ranges of oids can overlap | [The oid of a type](bug-the-oid-of-a-type-was-read-in-another-merchant.md) | None |
| Two transactions can share a `txid_current()` | It is made of the time and 11 bits of the session's process | None |
