# The binder took a client's strings for its own SQL

Kind: bug. Area: sql. Status: fixed.

**How it showed.** A view with `label('discount(10%)')` was refused, since its argument "was an aggregate". A column named `pg_fold`, or a call of `bit_count`, did the same.

**Cause.** The binder writes SQLite's SQL as text, and searches that in some 80 places: for a subquery, an aggregate, a callback, a column. The text also held clients' strings and names, and routines' symbols.

| Option | Cost |
|---|---|
| A tree in place of the text | A rewrite of 21,000 lines |
| A search that skips what is quoted, in each place | Every new search can forget it, and three had each grown their own |
| Strings as hexadecimal casts | SQLite would no longer match them with stored indexes |
| **Mask what is quoted until the SQL leaves** | One module, and a symbol grows by half while it is a draft |

**Fix.** In a draft, all between quotes but small letters, digits and most underscores is `$` and two digits: `sqlite/draft.rs`. No search can match that. `finish` and the connection spell it out, so what SQLite stores is the same as before. Finished SQL carries flags, and is not searched for calls either. Two bounds on the size of drafts grew to match.

**A mistake on the way.** A concurrent index writes its definition into the schema as a parameter, which bypassed the connection. The existing test of such indexes caught it.

`%` of `pg_trgm` was reported beside this and had another cause: the operator exists for numbers, so it was called missing for text. It is now refused where the extension is installed.

**Test.** `answers/cases/spellings.sql`.
