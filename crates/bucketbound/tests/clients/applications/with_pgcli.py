"""pgcli loads what it completes names from, and answers its backslash commands."""

import os

from pgcli.pgexecute import PGExecute
from pgspecial.main import PGSpecial

session = PGExecute(os.environ["PGDATABASE"])


def run(command):
    for _, rows, _, status, _, is_success, _ in session.run(command, PGSpecial()):
        assert is_success, command
        print(command, list(rows or []), status)


run("""CREATE SCHEMA audit; CREATE TABLE customers (id serial PRIMARY KEY, email text UNIQUE NOT NULL DEFAULT '');
    CREATE TABLE audit.events (customer int REFERENCES customers, note varchar(20) CHECK (note <> ''));
    CREATE VIEW emails AS SELECT email FROM customers""")
print(session.search_path(), [name for name in session.schemata() if name != "pg_toast"])
for listing in (session.tables, session.views, session.table_columns, session.view_columns, session.datatypes):
    print([row for row in listing() if row[0] in ("public", "audit")])
print(list(session.foreignkeys()), [it for it in session.functions() if it.schema_name == "public"])
assert os.environ["PGDATABASE"] in session.databases()
for command in (r"\dn", r"\dt", r"\dt audit.*", r"\dv", r"\di", r"\ds", r"\df", r"\dT", r"\dD", r"\d customers", r"\d audit.events"):
    run(command)
