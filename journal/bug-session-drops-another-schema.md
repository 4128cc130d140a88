# The end of a session dropped a lasting schema

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** A session renamed its temporary schema to `"Public"`, and `public` went when it ended. With a space in the name, nobody could make
a temporary table or copy the database again. Also, `DISCARD TEMP` at the start of a query was not undone when the query failed.

**The cause.** The statement that drops the schema did not quote its name. `DISCARD TEMP` always committed by itself.

**The fix.** The name is quoted, which also clears schemas that were renamed earlier, and the rename is refused. `DISCARD TEMP` is a statement of its
transaction unless it is a whole query. The session then keeps its hold, so its commits go on checking that.

**The test.** `a_temporary_schema_keeps_its_name` and `discarding_temporary_tables_is_undone_with_its_transaction`.
