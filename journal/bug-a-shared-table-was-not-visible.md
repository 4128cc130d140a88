# A table of the search path's second database was "not visible"

Kind: bug. Area: sql. Status: fixed.

**Found by** an independent test of e8630075, run by a model. With `search_path = m1, reference`, a query found `rates`, but `pg_table_is_visible` found no such table. SQLAlchemy's `create_all` then made an empty `m1.rates`, and the tax became 0.

**Cause.** The first database's catalogs answered for the whole path.

**Options.**

| | Outcome |
|---|---|
| Refuse these tests under a path of several entries | Django's introspection and `\dt` would stop |
| Give one database the catalogs of the others | Every function that takes an oid would need to choose a catalog |
| Run the query in each database, and see whether the later ones add anything | Wrong for `count(*) = 2` over one table of each: neither alone changes the answer |
| **List the databases' names, and read from the tree which names the query can mean** | Chosen |

**Fix.** `across/visible.rs` finds each test of the path, and the names to which its WHERE confines it. If one database has such a name, the query runs there, whatever its shape. If several do, each runs it and the rows are merged, which is done only for a plain list.
A later database runs it twice, once as if off the path, so that the system's own rows are not repeated. Each is told the names of the earlier entries, which hide its own: `View::neighbours`, from format 15. Until an upgrade is finished, nothing changes.
Stored code cannot be sent elsewhere, so there such a test is refused under a path of several entries.

**Test.** "The catalogs show what the whole search path finds" in `answers/cases/across.sql`.

**Cost.** One more read of each later database, for these queries and under such a path only, and three steps for a list of two databases. A count or a LIMIT over several now gets 0A000. So does SQLAlchemy's `reflect()` without a schema,
which goes on to ask for both databases' oids at once.

**Still wrong.** The listings hold only names, so `pg_function_is_visible` hides a function behind an earlier one with other arguments. It does so among one database's schemas too. The test is `known_bug_a_function_hides_one_with_other_arguments_later_on_the_path`.
A later database with no relation is never asked, so `pg_namespace WHERE nspname = ANY (current_schemas(false))` leaves it out. And a statement that writes is not told the earlier entries' names, so a `regclass` that it prints may lack its schema. [Other forms were mended](bug-a-hidden-table-was-printed-without-its-schema.md).
