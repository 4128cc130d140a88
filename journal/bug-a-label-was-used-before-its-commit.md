# An enum's new label could be used before it was committed

Kind: bug. Area: sql. Status: fixed.

`ALTER TYPE ... ADD VALUE 'sent'; INSERT ... 'sent'` in one transaction stored the row, where PostgreSQL gives 55P04. A migration that passed here failed there.

Nothing told a new label from an old one. The catalog now lists those that the open transaction has added, and reading one as a value is 55P04. The commit
empties the list, so no stored catalog has one and the format is as it was. It costs one more write of the catalog, at the commit of a transaction that added a label.
`enum_range` inside a view or a default is not checked, since a definition is also bound when nothing runs it.

"A label waits for the commit of the transaction that adds it" in `answers/cases/regression.sql` shows it.
