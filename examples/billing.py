"""Pays an invoice from one merchant to another, exactly once, whatever fails on the way.

    pip install 'psycopg[binary]'
    PGHOST=127.0.0.1 PGPORT=5544 PGUSER=postgres python examples/billing.py
"""

import random
import time

import psycopg
from psycopg import errors, sql

SCHEMA = """
    CREATE SCHEMA IF NOT EXISTS {merchant};
    CREATE TABLE IF NOT EXISTS {merchant}.payments (key text PRIMARY KEY, cents bigint NOT NULL);
    CREATE TABLE IF NOT EXISTS {merchant}.balances (account bigint PRIMARY KEY, cents bigint NOT NULL CHECK (cents >= 0));
    INSERT INTO {merchant}.balances VALUES (1, 10000) ON CONFLICT DO NOTHING;
"""

# Sent whole, a transaction costs one trip and conflicts with nothing. The key goes first, so that
# a repeated payment hears "duplicate key" and not "insufficient funds".
PAYMENT = """
    INSERT INTO {payer}.payments VALUES ({key}, {cents});
    UPDATE {payer}.balances SET cents = cents - {cents} WHERE account = 1;
    UPDATE {payee}.balances SET cents = cents + {cents} WHERE account = 1;
"""


class Ledger:
    def __init__(self):
        self.connection = None

    def run(self, query):
        """Runs a transaction that is safe to repeat, until its outcome is known."""
        deadline, pause = time.monotonic() + 60, 0.02
        while True:
            try:
                if self.connection is None or self.connection.closed:
                    self.connection = psycopg.connect(autocommit=True)
                return self.connection.execute(query)
            except psycopg.OperationalError as error:
                # 40001: not committed. 57P01, 57P03: the node is leaving. 40003, or no code
                # because the connection is lost: unknown, and the key will tell.
                if error.sqlstate not in ("40001", "40003", "57P01", "57P03", None) or time.monotonic() > deadline:
                    raise
            time.sleep(random.uniform(0, pause))
            pause = min(2 * pause, 1)

    def pay(self, key, payer, payee, cents):
        merchants = {"payer": sql.Identifier(payer), "payee": sql.Identifier(payee)}
        try:
            self.run(sql.SQL(PAYMENT).format(key=key, cents=cents, **merchants))
            return "paid"
        except errors.UniqueViolation:
            return "already paid"
        except errors.CheckViolation:
            return "insufficient funds"


if __name__ == "__main__":
    ledger = Ledger()
    for merchant in ["bakery", "mill"]:
        ledger.run(sql.SQL(SCHEMA).format(merchant=sql.Identifier(merchant)))
    for key, cents in [("invoice-7", 6000), ("invoice-7", 6000), ("invoice-8", 6000)]:
        print(f"{key}: {ledger.pay(key, 'bakery', 'mill', cents)}")
    for merchant in ["bakery", "mill"]:
        query = sql.SQL("SELECT cents FROM {}.balances").format(sql.Identifier(merchant))
        print(f"{merchant} has {ledger.run(query).fetchone()[0]} cents")
