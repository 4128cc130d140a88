# A query committed its first part, and then reported a syntax error

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** `INSERT ...; COMMIT; PREPARE p AS SELECT FROM WHERE` stored its row and failed with 42601. PostgreSQL parses the whole query first, and stores nothing.
The same happened with a mistake inside `COPY (...)`, or in a statement too long for PostgreSQL's grammar, which we report as 0A000.

**The cause.** What follows a COMMIT was parsed ahead only if it was a plain query, and only a certain syntax error stopped it.

**The fix.** The queries inside `PREPARE` and `COPY` are parsed ahead too. A statement that we refuse to read may be wrong as well, so that also fails the query before anything runs.

**Test.** The first case of `answers/cases/admitted.sql`.
