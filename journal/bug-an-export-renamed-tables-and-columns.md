# An export renamed tables and columns that have capitals

Kind: bug. Area: operations. Status: fixed.

**Found by** an independent test of the tools, run by a model. `"amountCents"` was `"amountCents 2"` in the file. SQLite takes an unknown quoted name for a string, so a sum was 0 with no error. 0.2.0 does the same.

**Cause.** No client's text reaches SQLite as a name, so any name but a plain one is stored with a number. The export kept those.

**Fix.** Its last step gives the true names back, and a table outside `public` becomes `"schema.table"`. SQLite tells no capitals apart, so a name that would clash keeps its number, and the command prints it.
The schema's texts are rewritten in one pass, since SQLite's `RENAME` reads the whole schema for each column.

**Test.** `an_exported_file_has_the_names_that_clients_know`.

**Cost.** A program that reads the numbered names must use the true ones.
