# COPY passed over a header without reading it

Kind: bug. Area: sessions. Status: fixed.

psql cuts each line at its first zero byte, so a whole file in UTF-16 arrives as one line. With HEADER we skipped that line, and reported `COPY 0`.
A script that truncated and reloaded a table committed it empty.

Only fields were checked for UTF-8, at the owner. Every line is now checked as it is read, before quotes and escapes, as PostgreSQL does, and fails with 22021.
`a_file_gives_the_rows_that_it_gives_in_postgres` compares such files with PostgreSQL, whole and a byte at a time.
