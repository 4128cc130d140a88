# A deferrable arbiter failed rows that never got to it

Kind: bug. Area: sql. Status: fixed.

`ON CONFLICT DO NOTHING` always gave 55000 on a table with a deferrable key. PostgreSQL tries the arbiters in turn for each row, so it
answers if an earlier one stops every row. Seed 5109 of the generated definitions met this.

The error is now raised where the arbiter would be probed. "A deferrable arbiter is an error only for a row that gets to it" in
`answers/cases/admitted.sql` shows it.
