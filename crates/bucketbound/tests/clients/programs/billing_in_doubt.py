"""The example's answers stay true, whatever became of the requests that it had sent before."""

import os
import signal
import sys
from pathlib import Path

import psycopg

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).parents[5] / "examples"))
import billing

other, execute = psycopg.connect(autocommit=True), psycopg.Connection.execute
ledger, sent = billing.Ledger(), []
for merchant in ["bakery", "mill"]:
    ledger.run(billing.sql.SQL(billing.SCHEMA).format(merchant=billing.sql.Identifier(merchant)))


def pay(key, cents, *errors):
    """The first requests fail with these errors, and are kept in `sent`."""
    errors = list(errors)

    def fail(connection, query):
        if not errors:
            return execute(connection, query)
        sent.append(query)
        raise errors.pop(0)

    psycopg.Connection.execute = fail
    try:
        return ledger.pay(key, "bakery", "mill", cents)
    except Exception as error:
        return type(error).__name__
    finally:
        psycopg.Connection.execute = execute


def commits(query):
    try:
        return bool(other.execute(query))
    except psycopg.IntegrityError:
        return False


lost = psycopg.OperationalError("the connection is lost")
assert pay("late", 15000, lost) == "insufficient funds"
other.execute("UPDATE bakery.balances SET cents = cents + 20000")
assert not commits(sent[0]), "an invoice was paid after it had been refused"
assert [pay("late", 15000), pay("late", 15000)] == ["paid", "already paid"]

assert pay("doubtful", 1000, lost, psycopg.errors.QueryCanceled()) == "OutcomeUnknown"
assert commits(sent[-2]) and pay("doubtful", 1000) == "already paid"
assert pay("doubtful", 1000, psycopg.errors.CheckViolation()) == "already paid"

other.execute("UPDATE mill.balances SET account = 2")
assert pay("nowhere", 1000) == "no such account"
assert other.execute("SELECT cents FROM bakery.balances").fetchone() == (14000,)

node, ledger.patience, ledger.timeout = int(sys.argv[1]), 0, 0.5
os.kill(node, signal.SIGSTOP)
assert pay("unheard", 1000) == "OutcomeUnknown"
