# A function in SQL read its times in UTC

Kind: bug. Area: sql. Status: fixed.

`at >= '2027-01-01'` in a function's query took in other rows than PostgreSQL does for a session in New York. The query was bound like a
view's, whose constants are fixed when it is made, but PostgreSQL reads it at each call. Such a constant is now read when the statement
runs, as one in the statement itself is.

"a function reads times in its caller's zone" in `answers/cases/translation.sql` shows it.
