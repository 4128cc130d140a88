# An empty file passed `HEADER MATCH`, and a misspelt setting was accepted

Kind: bug. Area: sessions. Status: fixed.

Both were mistakes that PostgreSQL reports, and that we let through without a word.

**The file.** The header was checked when its line ended, so a file with no line was never checked. A job that empties a table and loads it again committed an empty table after a failed export.
A missing header now counts as an empty line, as it does in PostgreSQL, also where the file is only the end marker. The cases are in `first_week.sql`.

**The setting.** Any name with a dot was taken for an application's own, so `SET bucketbound.asof` succeeded and the present was read in place of the past.
The prefix is now reserved, as PostgreSQL 15 lets an extension do, and an unknown name under it gets 42602. One function serves sessions, stored settings and stored code.
`ALTER ROLE ... SET` gave 42704 for such a name before, and stored code 0A000. The test is `a_misspelt_setting_of_ours_is_refused_on_every_route`.
