"""Pays through the manual's loop for SQLAlchemy. Its argument names the driver. See ../loops.rs."""

import contextlib
import functools
import os
import sys

from sqlalchemy import event, exc, text

manual = {"URL": f"postgresql+{sys.argv[1]}://"}
exec(os.environ["LOOP"], manual)  # noqa: S102


class Short(Exception):
    pass


@event.listens_for(manual["Session"], "after_commit")
@event.listens_for(manual["Session"], "after_rollback")
def hook(session):
    if not session.in_nested_transaction() and session.info.get("has_charged"):
        with session.bind.connect() as connection:
            connection.exec_driver_sql(os.environ["HOOK"])


def pay(invoice, session):
    if (cents := session.scalar(text("SELECT cents FROM account"))) < 1:
        raise Short
    with session.begin_nested():
        session.execute(text("UPDATE account SET cents = :cents"), {"cents": cents - 1})
    session.execute(text("INSERT INTO charge VALUES (:invoice)"), {"invoice": invoice})
    if invoice == "careless":
        with contextlib.suppress(exc.DBAPIError):
            session.execute(text(os.environ["HOOK"]))
    else:
        session.info["has_charged"] = True
    return "paid"


for line in sys.stdin:
    invoice, *key = line.split()
    try:
        print(manual["retrying"](functools.partial(pay, invoice), invoice if key else None) or "repeated", flush=True)
    except Short:
        print("short", flush=True)
    except exc.DBAPIError as error:
        print("failed", manual["sqlstate"](error), flush=True)
