# A foreign key to a partitioned table blamed sound rows

Kind: bug. Area: sql. Status: fixed.

Found by an independent test of a3d88760, run by a model.

`ALTER TABLE ... ADD FOREIGN KEY` gave 23503 for a row that had its parent. Such a key is refused with 0A000, but that check came at the end of the statement,
after the rows had been validated against the partitioned table's own storage, which is empty. It now comes where the key is declared.

**Test.** "A key to a partitioned table blames no sound row", in `answers/cases/own_names.sql`.
