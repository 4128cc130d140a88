# A name that no entry of the search path had was refused

Kind: bug. Area: sql. Status: fixed.

**Found by** an independent test of e8630075, run by a model. Django sends `DROP INDEX IF EXISTS ..._like` for a field that never had one, and under django-tenants that got 0A000, so no merchant could sign up. SQLAlchemy could not connect with `search_path = m1, reference`, because it asks for `to_regtype('hstore')`.

**Cause.** An owner sees one database, so it refused to call any name absent while the path went on.

**Fix.** For a statement with `IF EXISTS` or a `to_reg...` function, the session lists the later databases' names and sends them along, from format 15. A name that is among them is still refused. `to_regproc` had never checked, and gave NULL for a later entry's function.

Having the owner ask would spare the listing where the name is found. But a question has no bit left, and leave to ask would have to travel with every statement under such a path. The listing is read apart from the client's transaction, unless that has written the database:
`DROP INDEX CONCURRENTLY` cannot be part of one, and PostgreSQL resolves names by its latest catalogs too.

**Test.** The end of "The catalogs show what the whole search path finds" in `answers/cases/across.sql`.

**Cost.** One read of each later database for such a statement. A name that a stored function asks about is refused as before.
