# DROP DATABASE ignored its name, and dropped the current database

Kind: bug. Area: sql. Status: fixed.

**How it showed.** `DROP DATABASE values` dropped the database that the session was in, with no check of rights and no line in the audit log, and
left its grants for the next merchant of that name. `CREATE DATABASE exists TEMPLATE r` made a database called `template`. A filled `template1` was
copied as empty.

**Cause.** The scanner took the name for a keyword, and sent the statement on as an ordinary write. The engine went by its first two words.

**Fix.** Any word is a name there. The engine also reads the name and the template itself, and refuses unless they are those that the statement was
routed and authorised for. `template0` and `template1` can no longer be created, and copying one that an older bucket has is refused.

**Test.** `only_the_database_that_is_named_is_dropped_or_created`.
