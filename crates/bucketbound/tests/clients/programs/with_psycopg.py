"""psycopg 3: implicit BEGIN, binary parameters, statements that it prepares once they repeat."""

import threading
from datetime import datetime, timezone
from decimal import Decimal
from uuid import uuid4

import psycopg
from psycopg import errors
from psycopg_pool import ConnectionPool

connection, other = psycopg.connect(), psycopg.connect(autocommit=True)
connection.isolation_level = psycopg.IsolationLevel.SERIALIZABLE
details = (Decimal("19.99"), datetime(2027, 1, 31, 23, 59, tzinfo=timezone.utc), uuid4())


def pay(key, cents):
    for attempt in range(1, 10):
        try:
            with connection.transaction():
                (balance,) = connection.execute("SELECT cents FROM payer.balances WHERE account = %s", [1]).fetchone()
                connection.execute("INSERT INTO payer.payments VALUES (%s, %s, %s, %s)", [key, *details])
                if attempt == 1:
                    other.execute("UPDATE payer.balances SET cents = cents + 1")
                connection.execute("UPDATE payer.balances SET cents = %s WHERE account = 1", [balance - cents])
                connection.execute("UPDATE payee.balances SET cents = cents + %s WHERE account = 1", [cents])
            return attempt
        except errors.SerializationFailure:
            continue
        except errors.UniqueViolation:
            return "already paid"


assert pay("first", 1999) >= 2
assert pay("first", 1999) == "already paid"
for binary in [False, True] * 4:
    assert other.execute("SELECT amount, at, reference FROM payer.payments", binary=binary).fetchall() == [details]

# A pipeline is one transaction, and a savepoint saves one.
try:
    with other.pipeline():
        other.execute("UPDATE payee.balances SET cents = cents + %s", [10**6])
        other.execute("UPDATE payer.balances SET cents = cents - %s", [10**6])
    raise AssertionError("overdrawn")
except errors.CheckViolation:
    pass
with connection.transaction():
    connection.execute("CREATE TABLE payee.notes (id bigint PRIMARY KEY, note text)")
    with connection.transaction():
        connection.execute("INSERT INTO payee.notes VALUES (1, 'undone')")
        raise psycopg.Rollback
    with connection.cursor().copy("COPY payee.notes FROM STDIN") as copy:
        for row in [(1, "tab\there"), (2, None)]:
            copy.write_row(row)
with other.cursor().copy("COPY payee.notes TO STDOUT (FORMAT binary)") as copy:
    copy.set_types(["int8", "text"])
    assert sorted(copy.rows()) == [(1, "tab\there"), (2, None)]

# An endless query ends by a cancel request, and by the timeout.
endless = "WITH RECURSIVE n (i) AS (SELECT id FROM payee.notes UNION ALL SELECT i FROM n) SELECT count(*) FROM n"
for stop, reason in [
    (threading.Timer(1, other.cancel_safe).start, "user request"),
    (lambda: other.execute("SET statement_timeout = 500"), "statement timeout"),
]:
    stop()
    try:
        other.execute(endless)
        raise AssertionError("it ended")
    except errors.QueryCanceled as error:
        assert reason in str(error), error

with ConnectionPool(min_size=1, check=ConnectionPool.check_connection) as pool, pool.connection() as pooled:
    pooled.execute("SET search_path = payee")
    assert pooled.execute("SELECT count(*) FROM notes").fetchone() == (2,)
