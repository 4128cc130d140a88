"""Apache Superset finds a fleet table, makes a dataset of it and charts it, all through its API.

In PostgreSQL a foreign table has no rows to give, so a view that unites the merchants stands there instead.
"""

import json
import os
import sys
from pathlib import Path
from typing import Any

import psycopg2

HERE = Path.cwd()
(HERE / "superset_config.py").write_text(f"""
SECRET_KEY = "only for this test, and long enough for a token"
SQLALCHEMY_DATABASE_URI = "sqlite:///{HERE}/superset.db"
WTF_CSRF_ENABLED = TALISMAN_ENABLED = RATELIMIT_ENABLED = False
""")
os.environ |= {"SUPERSET_HOME": str(HERE), "SUPERSET_CONFIG_PATH": str(HERE / "superset_config.py"), "SCARF_ANALYTICS": "false"}
answers, sys.stdout = sys.stdout, sys.stderr
MERCHANTS = ["m1", "m2", "m3"]


def run(database: str, *statements: str) -> str:
    connection = psycopg2.connect(dbname=database)
    connection.autocommit = True
    for statement in statements:
        connection.cursor().execute(statement)
    return connection.get_parameter_status("server_version")


is_ours = "Bucketbound" in run("postgres", "CREATE USER finance")
for number, name in enumerate(MERCHANTS, 1):
    run(
        "postgres" if is_ours else "shop",
        f"CREATE SCHEMA {name}",
        f"CREATE TABLE {name}.invoices (id int, issued timestamptz, due date, currency varchar(3), total numeric(12, 2), paid bool)",
        f"""INSERT INTO {name}.invoices SELECT n, timestamptz '2027-01-01 09:00Z' + n * {number} * interval '50 hours', date '2027-02-01' + n,
            (ARRAY['EUR', 'USD'])[1 + n % 2], n * {number} + 0.25, n % 3 = 0 FROM generate_series(1, 40) n""",
    )
if is_ours:
    run("shop", "IMPORT FOREIGN SCHEMA public FROM SERVER fleet INTO public OPTIONS (databases 'm*', like 'm1')")
    run("postgres", "GRANT SELECT ON ALL DATABASES TO finance")
else:
    arms = " UNION ALL ".join(f"SELECT '{name}'::name AS database, * FROM {name}.invoices" for name in MERCHANTS)
    run("shop", f"CREATE VIEW invoices AS {arms}", "GRANT SELECT ON invoices TO finance")

from superset.app import create_app

app = create_app()
with app.app_context():
    from flask_migrate import upgrade
    from superset import appbuilder, security_manager

    upgrade()
    appbuilder.add_permissions(update_perms=True)
    security_manager.sync_role_definitions()
    security_manager.add_user("admin", "A", "A", "admin@example.com", security_manager.find_role("Admin"), "flour")
browser, headers = app.test_client(), {}


def api(path: str, body: dict[str, Any] | None = None) -> Any:
    reply = browser.open(f"/api/v1/{path}", method="GET" if body is None else "POST", json=body, headers=headers)
    assert reply.status_code < 300, f"{path}: {reply.text}"
    return reply.json


def show(*values: object) -> None:
    print(*values, file=answers)


headers["Authorization"] = "Bearer " + api("security/login", {"username": "admin", "password": "flour", "provider": "db"})["access_token"]
server = {"database_name": "reports", "sqlalchemy_uri": f"postgresql://finance@127.0.0.1:{os.environ['PGPORT']}/shop"}
show(api("database/test_connection/", server))
database = api("database/", server)["id"]
show("shop" in api(f"database/{database}/catalogs/")["result"], "public" in api(f"database/{database}/schemas/")["result"])
show([table["value"] for table in api(f"database/{database}/tables/?q=(schema_name:public)")["result"]])
show([(it["name"], it["longType"]) for it in api(f"database/{database}/table_metadata/?name=invoices&schema=public")["columns"]])
dataset = api("dataset/", {"database": database, "schema": "public", "table_name": "invoices"})["id"]
show([(it["column_name"], it["type"], it["is_dttm"]) for it in api(f"dataset/{dataset}")["result"]["columns"]])
show(sorted(api(f"datasource/table/{dataset}/column/database/values/")["result"]))


def chart(source: int, **query: object) -> None:
    request = {"datasource": {"id": source, "type": "table"}, "queries": [{"row_limit": 1000} | query]}
    result = api("chart/data", request)["result"][0]
    print(result["query"])
    show(sorted(json.dumps(row) for row in result["data"]))


def metric(aggregate: str, column: str) -> dict[str, object]:
    return {"expressionType": "SIMPLE", "aggregate": aggregate, "column": {"column_name": column}, "label": f"{aggregate}({column})"}


def axis(column: str, grain: str) -> dict[str, str]:
    return {"columnType": "BASE_AXIS", "sqlExpression": column, "label": column, "expressionType": "SQL", "timeGrain": grain}


revenue = metric("SUM", "total")
in_spring = {"col": "issued", "op": "TEMPORAL_RANGE", "val": "2027-02-01 : 2027-06-01"}
for column, grain in [("issued", "P1M"), ("issued", "P1W"), ("issued", "PT30M"), ("due", "P3M")]:
    chart(dataset, columns=[axis(column, grain), "database"], metrics=[revenue, "count"], orderby=[[revenue, False]], filters=[in_spring])
top = {"series_columns": ["database"], "series_limit": 2, "series_limit_metric": revenue}
chart(dataset, columns=[axis("issued", "P1M"), "database"], metrics=[revenue], **top)
unpaid = [{"col": "paid", "op": "IS FALSE"}, {"col": "database", "op": "IN", "val": ["m1", "m3"]}]
chart(dataset, columns=["currency"], metrics=[metric("AVG", "total"), metric("COUNT_DISTINCT", "database")], filters=unpaid)
chart(dataset, columns=["database", "id", "total"], orderby=[["total", False]], row_limit=3)

owed = "SELECT database, due, total FROM invoices WHERE NOT paid"
show(api("sqllab/execute/", {"database_id": database, "schema": "public", "sql": f"{owed} ORDER BY 3 DESC, 1", "queryLimit": 2})["data"])
virtual = api("dataset/", {"database": database, "schema": "public", "table_name": "owed", "sql": owed})["id"]
chart(virtual, columns=[axis("due", "P1M"), "database"], metrics=[revenue])
