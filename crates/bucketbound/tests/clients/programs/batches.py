"""Loads a table with a serial key inside a transaction, and prints how long each way takes."""

import time

import psycopg

connection = psycopg.connect()
connection.execute("CREATE TABLE payer.items (id serial PRIMARY KEY, note text)")
connection.commit()


def executemany(cursor, rows):
    cursor.executemany("INSERT INTO payer.items (note) VALUES (%s)", rows)


def copy(cursor, rows):
    with cursor.copy("COPY payer.items (note) FROM STDIN") as stream:
        for row in rows:
            stream.write_row(row)


total = 0
for load, count in [(executemany, 10_000), (executemany, 40_000), (copy, 100_000), (copy, 400_000)]:
    began = time.monotonic()
    load(connection.cursor(), [(f"{n:050}",) for n in range(count)])
    connection.commit()
    print(f"{load.__name__} of {count:,} rows: {time.monotonic() - began:.2f} s")
    total += count
    assert connection.execute("SELECT count(*), max(id) FROM payer.items").fetchone() == (total, total)
    connection.commit()
