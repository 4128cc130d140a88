"""Attacks the promise that a database's name can go to another merchant at once.

The administrator hands a few names from one merchant to the next, while nodes are killed, paused and cut off.
Each merchant goes on trying, with long requests and open transactions too. Every table, row and sequence value names
its merchant, so whatever one is told of another, or leaves in another's database, gives it away.
"""

import argparse
import asyncio
import collections
import itertools
import os
import random
import re
import sys
import tempfile
import time
from pathlib import Path

import psycopg

from client import LOST, Client, insist
from cluster import Cluster
from faults import Director

NAMES = ["shop", "mill", "forge"]
REIGN = 2  # Seconds, on average.
AFTERLIFE = 45  # For how long a merchant goes on trying.
BAND = 1_000_000
MARK = re.compile(r"merchant_(\d+)")
SLOW = "SELECT count(*) FROM generate_series(1, 300000)"


def handover(name, number, draws, roles):
    """The administrator's queries. A role may come before its database, and its name may be used again too."""
    mark, role = f"merchant_{number}", draws.choice([f"tenant_of_{name}", f"tenant_{number}"])
    drop = draws.choice([f"DROP DATABASE IF EXISTS {name}", f"DROP SCHEMA IF EXISTS {name} CASCADE"])
    admit = f"DROP ROLE IF EXISTS {role}; CREATE USER {role} PASSWORD '{mark}'"
    create = f"""CREATE DATABASE {name}; CREATE SEQUENCE {name}.ids START {number * BAND};
        CREATE TABLE {name}.books (id bigint PRIMARY KEY DEFAULT nextval('{name}.ids'), writer text, {mark} integer);
        CREATE TABLE {name}.{mark} (x integer); INSERT INTO {name}.books (writer) VALUES ('{mark}')"""
    roles[number] = role
    queries = [drop, *draws.sample([admit, create], 2), f"GRANT ALL ON DATABASE {name} TO {role}"]
    return draws.choice([queries, ["; ".join(queries)]])


def attempts(mark):
    """Queries without COMMIT or ROLLBACK, to be sent alone or among others."""
    return [
        "SELECT * FROM books ORDER BY id LIMIT 3",
        "SELECT relname FROM pg_class",
        "SELECT column_name FROM information_schema.columns WHERE table_name = 'books'",
        "SELECT nextval('ids') AS id",
        "SELECT setval('ids', nextval('ids') + 1) AS id",
        "SELECT writer::integer FROM books",
        f"INSERT INTO books (writer) VALUES ('{mark}')",
        f"INSERT INTO books (writer) VALUES ('{mark}') RETURNING *",
        f"UPDATE books SET writer = '{mark}' WHERE id % 50 = 0",
        f"UPDATE books SET writer = '{mark}' WHERE id % 50 = 0 AND ({SLOW}) > 0",
        f"CREATE TABLE IF NOT EXISTS {mark}_too (x integer)",
        "COPY books (writer) FROM STDIN",
    ]


class Succession:
    def __init__(self, cluster, seed, is_doctored):
        self.cluster, self.random, self.is_doctored = cluster, random.Random(seed), is_doctored
        self.roles, self.reigning, self.leaks, self.counts = {}, {}, [], collections.Counter()
        self.is_over = False

    def judge(self, number, what, text, ids=()):
        others = {*map(int, MARK.findall(text)), *(id // BAND for id in ids)} - {number}
        if others:
            self.leaks.append(f"merchant {number} met {sorted(others)} in {what}: {text[:300]}")

    async def send(self, connection, number, sql, prepare=False):
        cursor = connection.cursor()
        if sql.startswith("COPY"):
            async with cursor.copy(sql) as copy:
                await asyncio.sleep(self.random.uniform(0, 2 * REIGN))
                return await copy.write_row([f"merchant_{number}"])
        await cursor.execute(sql, prepare=prepare)
        while True:
            if cursor.description:
                rows, columns = await cursor.fetchall(), [column.name for column in cursor.description]
                self.judge(number, sql[:100], f"{columns} {rows}", [row[0] for row in rows if columns[0] == "id"])
            if not cursor.nextset():
                return None

    async def try_once(self, connection, number):
        queries = attempts(f"merchant_{number}")
        style = self.random.choice(["alone", "long", "open"])
        if style == "alone":
            await self.send(connection, number, self.random.choice(queries), prepare=self.random.random() < 0.5)
        elif style == "long":
            some = self.random.choices([sql for sql in queries if not re.search("COPY|::integer", sql)], k=40)
            await self.send(connection, number, "; ".join(f"BEGIN; {sql}; COMMIT" for sql in some))
        else:
            await connection.execute("BEGIN")
            for sql in self.random.choices(queries, k=self.random.randint(1, 3)):
                await self.send(connection, number, sql)
                await asyncio.sleep(self.random.choice([0, 0, REIGN, 3 * REIGN]))
            await connection.execute("COMMIT")
        return style

    async def merchant(self, name, number, node):
        host, port = node.sql.split(":")
        login = {"host": host, "port": port, "user": self.roles[number], "password": f"merchant_{number}"}
        login |= {"dbname": name, "options": f"-c bucketbound.reads={self.random.choice(['confirmed', 'leased'])}"}
        connection, until = None, time.monotonic() + AFTERLIFE
        while not self.is_over and time.monotonic() < until:
            reigned = self.reigning[name] == number
            try:
                async with asyncio.timeout(30):
                    if not connection or connection.closed:
                        connection = await psycopg.AsyncConnection.connect(**login, autocommit=True, connect_timeout=5)
                    await connection.execute("ROLLBACK")
                    self.counts[f"{await self.try_once(connection, number)} served"] += 1
            except (psycopg.Error, *LOST) as error:
                state = getattr(error, "sqlstate", None)
                self.judge(number, f"error {state}", str(error))
                self.counts["overtaken"] += reigned and self.reigning[name] != number and state == "42501"
                self.counts[f"error {state}"] += 1
                await asyncio.sleep(self.random.uniform(0, 0.2 if reigned else 2))
        if connection:
            await connection.close()

    async def administer(self, sql):
        """Gives the rows, or None if the outcome is in doubt."""
        node = self.random.choice(self.cluster.nodes)
        while not await Client("knock", 0, None).connect(node.sql):
            node = self.random.choice(self.cluster.nodes)
        try:
            return await insist(node.sql, sql)
        except RuntimeError as error:
            self.counts["administrator's failures"] += 1
            print(f"  {str(error)[-200:]}", flush=True)
            return None

    async def inspect(self, name):
        """The database names its own merchant, since a handover that is in doubt may take effect at any time."""
        tables = f"SELECT string_agg(tablename, ' ') FROM pg_tables WHERE schemaname = '{name}'"
        writers = f"SELECT string_agg(DISTINCT writer, ' '), min(id), max(id) FROM {name}.books"
        for sql in (f"{tables} HAVING count(*) > 0", writers):
            for text, *ids in await self.administer(sql) or []:
                self.counts["inspections"] += 1
                self.judge(int(MARK.search(text)[1]), f"the database {name}", text, map(int, ids))

    async def hand_on(self, name, numbers, merchants):
        while not self.is_over:
            self.reigning[name] = number = next(numbers)
            queries = handover(name, number, self.random, self.roles)
            for sql in queries:
                if await self.administer(sql) is None:
                    # Should that commit late, the next handover must not meet it halfway.
                    await asyncio.sleep(20)
                    break
            else:
                if self.is_doctored:
                    await self.administer(f"GRANT ALL ON ALL DATABASES TO {self.roles[number]}")
                self.counts["handovers"] += 1
                merchants += [asyncio.create_task(self.merchant(name, number, node)) for node in self.cluster.nodes]
                await asyncio.sleep(self.random.uniform(0, 2 * REIGN))
                await self.inspect(name)

    async def run(self, seed, seconds):
        await self.cluster.start(4, ["--threads", "2"])
        numbers, merchants = itertools.count(1), []
        handovers = asyncio.gather(*(self.hand_on(name, numbers, merchants) for name in NAMES))
        await asyncio.sleep(seconds / 5)
        director, until = Director(self.cluster, seed, None), time.monotonic() + seconds * 4 / 5
        await asyncio.gather(*(director.harass_node(node, until) for node in self.cluster.nodes))
        self.is_over = True
        await asyncio.gather(handovers, *merchants)
        for name in NAMES:
            await self.inspect(name)
        await self.cluster.kill_nodes()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default="target/release/bucketbound")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=150)
    parser.add_argument("--doctor", action="store_true", help="grant rights by name, to see this fail")
    options, directory = parser.parse_args(), Path(tempfile.mkdtemp(prefix="bucketbound-succession-"))
    os.environ["BUCKETBOUND_PASSWORD"] = os.environ["PGPASSWORD"] = "admin"
    cluster = Cluster(options.binary.resolve(), directory, proxies_peers=True)
    succession = Succession(cluster, options.seed, options.doctor)
    try:
        asyncio.run(succession.run(options.seed, options.seconds))
    finally:
        cluster.close()
    needed = ["alone served", "long served", "open served", "overtaken", "inspections"]
    failures = [*succession.leaks[:10], *cluster.troubles, *cluster.panics()]
    failures += [f"the run has no case of: {case}" for case in needed if not succession.counts[case]]
    print(dict(succession.counts), *failures, f"{len(succession.leaks)} leaks; the logs are in {directory}", sep="\n")
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    main()
