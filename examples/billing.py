"""Pays an invoice from one merchant to another, exactly once, whatever fails on the way.

    pip install 'psycopg[binary]'
    PGHOST=127.0.0.1 PGPORT=5544 PGUSER=postgres python examples/billing.py
"""

import itertools
import random
import socket
import threading
import time

import psycopg
from psycopg import errors, sql

SCHEMA = """
    CREATE SCHEMA IF NOT EXISTS {merchant};
    CREATE TABLE IF NOT EXISTS {merchant}.payments (key text PRIMARY KEY, cents bigint NOT NULL);
    CREATE TABLE IF NOT EXISTS {merchant}.attempts (key text, number int, PRIMARY KEY (key, number));
    CREATE TABLE IF NOT EXISTS {merchant}.balances (account bigint PRIMARY KEY, cents bigint NOT NULL CHECK (cents >= 0));
    INSERT INTO {merchant}.balances VALUES (1, 10000) ON CONFLICT DO NOTHING;
"""

# Sent whole, a transaction costs one trip and conflicts with nothing. The key goes first, so that
# a repeated payment hears "duplicate key" and not "insufficient funds". An UPDATE of no rows is no
# error, and we would see its count only after the commit, so a division by that count fails instead.
PAYMENT = """
    INSERT INTO {payer}.payments VALUES ({key}, {cents});
    INSERT INTO {payer}.attempts VALUES ({key}, {attempt});
    SELECT 1 / count(*) FROM {payer}.balances WHERE account = 1;
    UPDATE {payer}.balances SET cents = cents - {cents} WHERE account = 1;
    SELECT 1 / count(*) FROM {payee}.balances WHERE account = 1;
    UPDATE {payee}.balances SET cents = cents + {cents} WHERE account = 1;
"""

# A refusal speaks only for the request that got it. An earlier one, whose answer we or a process
# before us never saw, may still commit. Using up the attempt's number stops it, unless it has paid.
DECLINE = """
    INSERT INTO {payer}.attempts VALUES ({key}, {attempt}) ON CONFLICT DO NOTHING;
    SELECT count(*) FROM {payer}.payments WHERE key = {key};
"""
REFUSALS = {errors.CheckViolation: "insufficient funds", errors.DivisionByZero: "no such account"}

# 40001: not committed. 53300, 57P01, 57P03: the node is full, or leaving. 40003, or no code because
# the connection is lost: unknown, and the key will tell.
WORTH_REPEATING = ("40001", "40003", "40P01", "53300", "57P01", "57P03", None)


class OutcomeUnknown(Exception):
    """The invoice may have been paid, or may yet be. Call `pay` again with the same key."""


class Ledger:
    def __init__(self, patience=60, timeout=20):
        """Both are in seconds: for all tries of a transaction, and for one."""
        self.connection, self.patience, self.timeout = None, patience, timeout

    def send(self, query):
        if self.connection is None or self.connection.closed:
            self.connection = psycopg.connect(autocommit=True, connect_timeout=10)
        # A paused node neither answers nor hangs up, and cannot enforce a statement_timeout.
        with socket.fromfd(self.connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as line:
            hang_up = threading.Timer(self.timeout, line.shutdown, [socket.SHUT_RDWR])
            hang_up.start()
            try:
                return self.connection.execute(query)
            finally:
                hang_up.cancel()

    def run(self, query):
        """Repeats a transaction that is safe to repeat. An error is the last try's, and an earlier one may commit."""
        deadline, pause = time.monotonic() + self.patience, 0.02
        while True:
            try:
                return self.send(query)
            except psycopg.OperationalError as error:
                if error.sqlstate not in WORTH_REPEATING or time.monotonic() > deadline:
                    raise
            time.sleep(random.uniform(0, pause))
            pause = min(2 * pause, 1)

    def pay(self, key, payer, payee, cents):
        """Returns what became of the invoice, or raises OutcomeUnknown. One that was refused may be paid later."""
        if cents <= 0:
            raise ValueError("an invoice is for at least one cent")
        terms = {"key": key, "cents": cents, "payer": sql.Identifier(payer), "payee": sql.Identifier(payee)}
        try:
            for attempt in itertools.count():
                if outcome := self.attempt(attempt=attempt, **terms):
                    return outcome
        except psycopg.Error as error:
            raise OutcomeUnknown(f"{key}: {error}") from error

    def attempt(self, **terms):
        """Returns nothing if this attempt was declined before."""
        try:
            self.run(sql.SQL(PAYMENT).format(**terms))
            return "paid"
        except errors.UniqueViolation as error:
            return None if error.diag.constraint_name == "attempts_pkey" else "already paid"
        except tuple(REFUSALS) as error:
            answers = self.run(sql.SQL(DECLINE).format(**terms))
            answers.nextset()
            return "already paid" if answers.fetchone()[0] else REFUSALS[type(error)]


if __name__ == "__main__":
    ledger = Ledger()
    for merchant in ["bakery", "mill"]:
        ledger.run(sql.SQL(SCHEMA).format(merchant=sql.Identifier(merchant)))
    for key, cents in [("invoice-7", 6000), ("invoice-7", 6000), ("invoice-8", 6000)]:
        print(f"{key}: {ledger.pay(key, 'bakery', 'mill', cents)}")
    for merchant in ["bakery", "mill"]:
        query = sql.SQL("SELECT cents FROM {}.balances").format(sql.Identifier(merchant))
        print(f"{merchant} has {ledger.run(query).fetchone()[0]} cents")
