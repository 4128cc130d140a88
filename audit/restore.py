"""Attacks the promise that a COPY of any size is atomic, though its rows are committed in slices as they arrive.

One load after another is sent, each large enough to be staged. A node fails while the rows arrive, or while they are
copied from where they were set aside. Readers weigh the table all the time, and a payer writes beside it.
"""

import argparse
import asyncio
import collections
import contextlib
import hashlib
import itertools
import random
import signal
import sys
import tempfile
import time
from pathlib import Path

import psycopg

from client import LOST, insist
from cluster import Cluster
from faults import Director

ROWS, DIGESTS = 72_000, 31  # About 72 MB.
SCHEMA = """CREATE DATABASE shop; CREATE TABLE shop.receipts (id integer PRIMARY KEY);
    CREATE TABLE shop.ledger (id bigserial, load integer, n integer CHECK (n >= 0), filler text)"""
WEIGH = f"""SELECT load, count(*), count(DISTINCT n), count(DISTINCT id),
    count(*) FILTER (WHERE filler = repeat(md5(load || '/' || n), {DIGESTS})) FROM ledger GROUP BY load"""
FAULTS = ["kill the owner", "kill the client's node", "pause the owner", "cut the owner from the bucket", "bad row"]
PLAN = [(None, None), *itertools.product(["arriving", "copying"], FAULTS)]


def rows(load, numbers):
    return "".join(f"{load}\t{n}\t{hashlib.md5(f'{load}/{n}'.encode()).hexdigest() * DIGESTS}\n" for n in numbers)


def outcome_of(error):
    state = getattr(error, "sqlstate", None)
    return "unknown" if state in (None, "40003") else f"refused with {state}"


class Restore:
    def __init__(self, cluster, seed, is_doctored):
        self.cluster, self.random, self.is_doctored = cluster, random.Random(seed), is_doctored
        self.director, self.is_over = Director(cluster, seed, None), False
        self.loads, self.removals, self.receipts, self.weighings = {}, {}, {}, []

    @contextlib.asynccontextmanager
    async def session(self, node, patience):
        host, port = node.sql.split(":")
        async with asyncio.timeout(patience):
            login = {"host": host, "port": port, "user": "postgres", "dbname": "shop", "autocommit": True}
            connection = await psycopg.AsyncConnection.connect(**login)
            try:
                yield connection
            finally:
                await connection.close()

    async def strike(self, fault, owner, gateway):
        self.director.note(fault)
        match fault:
            case "kill the owner" | "kill the client's node":
                victim = owner if fault == "kill the owner" else gateway
                await self.director.restart(victim, signal.SIGKILL, "empty", asyncio.sleep(1))
            case "pause the owner":
                with self.director.paused(owner.process):
                    await asyncio.sleep(18)
            case "cut the owner from the bucket":
                with self.director.cut(owner, [], ["in", "out"]):
                    await asyncio.sleep(18)

    async def load(self, number, phase, fault):
        await insist(self.cluster.nodes[0].sql, "SELECT count(*) FROM shop.receipts")
        owner = (await self.director.owners())["shop"]
        gateway = self.random.choice([node for node in self.cluster.nodes if node is not owner])
        strikes, halves = [], [range(ROWS // 2), range(ROWS // 2, ROWS)]

        async def strike(delay):
            await asyncio.sleep(delay)
            await self.strike(fault, owner, gateway)

        try:
            async with self.session(gateway, 120) as connection:
                for numbers in halves if self.is_doctored else [range(ROWS)]:
                    async with connection.cursor().copy("COPY ledger (load, n, filler) FROM STDIN") as copy:
                        for first in numbers[::1000]:
                            await copy.write(rows(number, range(first, first + 1000)))
                            await asyncio.sleep(0)
                        if fault == "bad row" and numbers[-1] == ROWS - 1:
                            await copy.write("malformed\n" if phase == "arriving" else rows(number, [-1]))
                        # By now the node has most of the rows, and is committing its first slices.
                        if phase == "arriving":
                            strikes.append(asyncio.create_task(strike(self.random.uniform(0, 0.5))))
                        await asyncio.sleep(3)
                        if phase == "copying":
                            strikes.append(asyncio.create_task(strike(self.random.uniform(0.3, 1.5))))
            outcome = "committed"
        except (psycopg.Error, *LOST) as error:
            outcome = outcome_of(error)
        self.loads[number] = (outcome, time.monotonic())
        self.director.note(f"load {number}, struck while {phase}: {outcome}" if fault else f"load {number}: {outcome}")
        await asyncio.gather(*strikes)
        await asyncio.gather(*(node.ready() for node in self.cluster.nodes))

    async def weigh(self, node):
        began = time.monotonic()
        async with self.session(node, 60) as connection:
            found = await (await connection.execute(WEIGH)).fetchall()
        self.weighings.append((began, time.monotonic(), {load: counts for load, *counts in found}))

    async def read(self):
        while not self.is_over:
            with contextlib.suppress(psycopg.Error, *LOST):
                await self.weigh(self.random.choice(self.cluster.nodes))
            await asyncio.sleep(0.3)

    async def pay(self):
        while not self.is_over:
            number = len(self.receipts)
            try:
                async with self.session(self.random.choice(self.cluster.nodes), 3) as connection:
                    await connection.execute(f"INSERT INTO receipts VALUES ({number})")
                self.receipts[number] = "committed"
            except (psycopg.Error, *LOST) as error:
                self.receipts[number] = outcome_of(error)
            await asyncio.sleep(0.05)

    async def remove_before(self, number):
        """Keeps the table small, and leaves free pages for the next load to spill into."""
        for earlier in range(number):
            self.removals.setdefault(earlier, time.monotonic())
        async with asyncio.timeout(60):
            while True:
                with contextlib.suppress(psycopg.Error, *LOST):
                    async with self.session(self.random.choice(self.cluster.nodes), 30) as connection:
                        return await connection.execute(f"DELETE FROM ledger WHERE load < {number}")
                await asyncio.sleep(0.5)

    def violations(self, receipts):
        for began, ended, found in self.weighings:
            for load, (outcome, answered) in self.loads.items():
                if load in found and found[load] != [ROWS] * 4:
                    yield f"load {load} was seen torn or doubled: {found[load]}"
                elif load in found and outcome.startswith("refused"):
                    yield f"load {load} was seen, though {outcome}"
                elif load not in found and outcome == "committed":
                    if answered < began and ended < self.removals.get(load, ended + 1):
                        yield f"load {load} was acknowledged, and then not seen"
        for number, outcome in self.receipts.items():
            if outcome != "unknown" and (number in receipts) != (outcome == "committed"):
                yield f"receipt {number} was {outcome}, and the last read says otherwise"
        for load, (_, fault) in enumerate(PLAN):
            if (fault is None) != (self.loads[load][0] == "committed") and fault in (None, "bad row"):
                yield f"load {load}, with {fault or 'no fault'}, was {self.loads[load][0]}"

    async def run(self):
        await self.cluster.start(3, ["--threads", "2"])
        await insist(self.cluster.nodes[0].sql, SCHEMA)
        others = asyncio.gather(self.read(), self.read(), self.pay())
        for number, (phase, fault) in enumerate(PLAN):
            await self.load(number, phase, fault)
            await self.remove_before(max((load for load, it in self.loads.items() if it[0] == "committed"), default=0))
            await self.weigh(self.cluster.nodes[0])
        self.is_over = True
        await others
        await self.cluster.kill_nodes()
        for node in self.cluster.nodes:
            node.wipe()
        await self.cluster.start_nodes()
        receipts = await insist(self.cluster.nodes[0].sql, "SELECT id FROM shop.receipts")
        await self.weigh(self.cluster.nodes[0])
        await self.cluster.kill_nodes()
        verdict = await asyncio.to_thread(self.cluster.tool, "verify")
        unsound = [f"verify refuses the bucket: {verdict.stdout}{verdict.stderr}"] if verdict.returncode else []
        return [*dict.fromkeys(self.violations({int(number) for (number,) in receipts})), *unsound]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default="target/release/bucketbound")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--doctor", action="store_true", help="send each load as two COPYs, to see this fail")
    options, directory = parser.parse_args(), Path(tempfile.mkdtemp(prefix="bucketbound-restore-"))
    cluster = Cluster(options.binary.resolve(), directory, proxies_peers=True)
    restore = Restore(cluster, options.seed, options.doctor)
    try:
        failures = [*asyncio.run(restore.run()), *cluster.troubles, *cluster.panics()]
    finally:
        cluster.close()
    print(f"{len(restore.weighings)} weighings; receipts: {dict(collections.Counter(restore.receipts.values()))}")
    print(*failures, f"{len(failures)} failures; the logs are in {directory}", sep="\n")
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    main()
