#!/usr/bin/env python3
"""Counts the bucket round trips that each style of transaction waits for.

    bucketbound dev --nodes 2 --dir /tmp/trips --port 5544 --latency 200-200ms &
    ./round_trips.py 5544
"""
import contextlib
import statistics
import sys
import time

import psycopg

ROUND_TRIP = 0.2
INSERT = "INSERT INTO a.items DEFAULT VALUES"
DUPLICATE = "INSERT INTO a.balances VALUES (1, 0)"
NEAR, FAR = (f"UPDATE {name}.balances SET cents = cents + 1" for name in "ab")
STYLES = {
    "whole": [f"BEGIN; {INSERT}; {NEAR}; COMMIT"],
    "whole, savepoint": [f"BEGIN; {NEAR}; SAVEPOINT s; {INSERT}; RELEASE s; COMMIT"],
    "whole, two databases": [f"BEGIN; {FAR}; {INSERT}; COMMIT"],
    "whole, two databases, savepoint": [f"BEGIN; {FAR}; SAVEPOINT s; {INSERT}; RELEASE s; COMMIT"],
    "whole, error under a savepoint": [f"BEGIN; {NEAR}; SAVEPOINT s; {DUPLICATE}; COMMIT", "ROLLBACK"],
    "SET, two updates": ["SET search_path = a", "BEGIN", NEAR, NEAR, "COMMIT"],
    "two reads": ["BEGIN", "TABLE a.balances", "TABLE a.balances", "COMMIT"],
    "FOR UPDATE, update": ["BEGIN", "SELECT * FROM a.balances FOR UPDATE", NEAR, "COMMIT"],
    "three inserts": ["BEGIN", *[INSERT] * 3, "COMMIT"],
    "three inserts, RETURNING": ["BEGIN", *[INSERT + " RETURNING id"] * 3, "COMMIT"],
    "DO NOTHING, of a duplicate": ["BEGIN", DUPLICATE + " ON CONFLICT DO NOTHING", "COMMIT"],
    "insert, update two databases": ["BEGIN", INSERT, NEAR, FAR, "COMMIT"],
    "read, then update two databases": ["BEGIN", "TABLE a.balances", "TABLE b.balances", NEAR, FAR, "COMMIT"],
}

connection = psycopg.connect(host="127.0.0.1", port=sys.argv[1], user="postgres", autocommit=True)
for name in "ab":
    connection.execute(
        f"CREATE DATABASE {name}; CREATE TABLE {name}.items (id serial PRIMARY KEY);"
        f"CREATE TABLE {name}.balances (id int PRIMARY KEY, cents int); INSERT INTO {name}.balances VALUES (1, 0)"
    )


def seconds(requests):
    began = time.monotonic()
    for request in requests:
        with contextlib.suppress(psycopg.errors.UniqueViolation):
            connection.execute(request)
    return time.monotonic() - began


for style, requests in STYLES.items():
    print(f"{statistics.median(seconds(requests) for _ in range(3)) / ROUND_TRIP:4.1f}  {style}")
