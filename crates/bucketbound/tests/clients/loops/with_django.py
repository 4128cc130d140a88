"""Pays through the manual's loop for Django. Its argument names the driver. See ../loops.rs."""

import contextlib
import os
import sys

import django
from django.conf import settings

if sys.argv[1] == "psycopg2":
    sys.modules["psycopg"] = None

DATABASES = {"default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}}
manual = {"DATABASES": DATABASES}
exec(os.environ["SETTINGS"], manual)  # noqa: S102
settings.configure(DATABASES=DATABASES)
django.setup()
exec(os.environ["LOOP"], manual)  # noqa: S102
connection, transaction = manual["connection"], manual["transaction"]
assert connection.Database.__name__ == sys.argv[1]


class Short(Exception):
    pass


@manual["retrying"]
def pay(invoice):
    cursor = connection.cursor()
    cursor.execute("SELECT cents FROM account")
    if (cents := cursor.fetchone()[0]) < 1:
        raise Short
    with transaction.atomic():
        cursor.execute("UPDATE account SET cents = %s", [cents - 1])
    cursor.execute("INSERT INTO charge VALUES (%s)", [invoice])
    if invoice == "careless":
        with contextlib.suppress(django.db.Error):
            cursor.execute(os.environ["HOOK"])
    transaction.on_commit(lambda: connection.cursor().execute(os.environ["HOOK"]))
    return "paid"


for line in sys.stdin:
    invoice, *key = line.split()
    try:
        print(pay(invoice, idempotency_key=invoice if key else None) or "repeated", flush=True)
    except Short:
        print("short", flush=True)
    except django.db.Error as error:
        print("failed", manual["sqlstate"](error), flush=True)
        connection.close_if_unusable_or_obsolete()
