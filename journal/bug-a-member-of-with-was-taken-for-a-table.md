# A member of WITH was taken for a table

Kind: bug. Area: sql. Status: fixed.

**Found by** an independent test of e8630075, run by a model. With `search_path = m1, public`, the first arm of `WITH users AS (...) (SELECT ... FROM users) UNION (...)` read the whole of `public.users`. A DELETE by it removed 3 rows for 1.

**Cause.** The scanner brought the last member into scope at the next SELECT of the same depth, and a bracket hid that. Its guesses were safe while they only routed, since the engine checks them.
But a statement over several databases was *rewritten* by them, and `public.users` is a name that no check can doubt.

**Fix.** `syntax::named::tables` finds the tables in the tree, with the scopes of WITH, and `across/tables.rs` maps them back to the text. It parses an outline in which every qualifier is the same word, so that all merchants share one cached result,
and `TABLE a.b.c` can be read. The scanner now only says which database's functions and types are named. Its own slip is mended too, as are two that the comparison found: a member called `ordinality`, and a bracket after `DELETE ... USING`.
`INSERT INTO t TABLE u` was refused by the parser, which now comes before the check of rights, so it is respelt and works.

Mapping a tree to its text needed true positions. Those of a text of over 8,000 tokens began again in each piece that the tokenizer was given.

**Tests.** `answers/scopes.rs` generates statements whose members are called as tables and keywords are, with and without brackets. Each must give PostgreSQL's answer in one database, in two, and on fleet tables, and none may be refused.
The scanner and the parser must also find the same tables in those, in the other generator's statements, and in all the written cases.

**Cost.** One more parse on the client's node for each new template that needs a look-up, and a hash of the text at each look-up. A statement that is known to stay in one database pays nothing.
