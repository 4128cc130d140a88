# COPY reported success and stored other rows than its file held

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** A file whose lines end in a carriage return was one line, and with HEADER it was `COPY 0`. What followed a binary trailer was
dropped. An escaped carriage return became a backslash. Rows that fill no column were counted and not stored.

**The cause.** The reader knew only the newline, stripped a carriage return without regard to escapes, and did not look past the trailer. A row
without fields left nothing in the statement. The count was the reader's, so nothing compared it with what was stored.

**The fix.** The first line says how all end, as in PostgreSQL, and any other line end is 22P04. So are data after the trailer, a missing header,
unknown critical flags, and in text a `\.` that is not alone on its line (PostgreSQL 15 ends the data there if a newline follows, and drops the rest).
A row without fields travels as one NULL. The tag is the sum of the owner's counts. A file with mixed line ends, which used to load, is now refused.

**The test.** `a_file_gives_the_rows_that_it_gives_in_postgres` sends each file to both servers, whole and a byte at a time.
