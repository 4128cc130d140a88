"""Attacks the promise that a past moment holds whole transactions and never changes, and that so do copies and backups.

Payers move money between databases while nodes are killed, paused and restarted. A payment leaves a row on each side,
so what a moment holds can be compared with what each payer had been told by then.
"""

import argparse
import asyncio
import collections
import csv
import itertools
import json
import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psycopg

from client import LOST, insist
from cluster import Cluster
from faults import Director
from restore import outcome_of

MERCHANTS, PAYERS = [f"m{number}" for number in range(6)], 8
SCHEMA = """CREATE DATABASE {0}; CREATE TABLE {0}.entries (payment integer PRIMARY KEY, cents bigint);
    CREATE TABLE {0}.balance AS SELECT 0::bigint AS cents"""
ENTER = "INSERT INTO {0}.entries VALUES ({1}, {2}); UPDATE {0}.balance SET cents = cents + {2}; "
# Payment 0 stands for the balance, so that one statement reads both tables.
BOOKS = "SELECT payment, cents FROM {0}entries UNION ALL SELECT 0, cents FROM {0}balance"
FAULTS = ["kill", "pause briefly", "terminate", "pause past the lease", "kill everything", "kill"]
BACKUP = "audit-backup"


class Past:
    def __init__(self, cluster, seed, forgery):
        self.cluster, self.random, self.forgery = cluster, random.Random(seed), forgery
        self.director, self.is_over, self.numbers = Director(cluster, seed, None), False, itertools.count(1)
        self.payments, self.moments, self.readings, self.copies, self.surprises = {}, {}, [], [], []
        self.backup = None

    async def send(self, *queries, node=None, patience=10):
        """The rows of each query, from one new connection."""
        host, port = (node or self.random.choice(self.cluster.nodes)).sql.split(":")
        async with asyncio.timeout(patience):
            connection = await psycopg.AsyncConnection.connect(host=host, port=port, user="postgres", autocommit=True)
            try:
                cursors = [await connection.execute(query) for query in queries]
                return [await cursor.fetchall() if cursor.description else [] for cursor in cursors]
            finally:
                await connection.close()

    async def repeat(self, action, pause):
        while not self.is_over:
            try:
                await action()
            except (psycopg.Error, *LOST) as error:
                if getattr(error, "sqlstate", None) not in (None, "40001", "40003", "57P01", "57P03"):
                    self.surprises.append(f"{action.__name__} got {error.sqlstate}: {error}")
            await asyncio.sleep(pause)

    async def pay(self):
        number, cents = next(self.numbers), self.random.randint(1, 999)
        sides = dict(zip(self.random.sample(MERCHANTS, 2), (-cents, cents)))
        halves = [ENTER.format(name, number, amount) for name, amount in sides.items()]
        payment = self.payments[number] = {"sides": sides, "began": time.monotonic(), "outcome": "unknown"}
        try:
            await self.send(*(halves if self.forgery == "torn" else ["".join(halves)]), patience=3)
            payment.update(outcome="committed", ended=time.monotonic())
        except (psycopg.Error, *LOST) as error:
            payment["outcome"] = outcome_of(error)
            raise

    async def take_moment(self):
        began = time.monotonic()
        [[(moment,)]] = await self.send("SELECT now()::text", patience=3)
        self.moments[moment] = {"began": began, "ended": time.monotonic()}
        await self.read(moment)

    async def revisit(self):
        if self.moments:
            await self.read(self.random.choice(list(self.moments)))

    async def read(self, moment, node=None):
        self.readings.append({"moment": moment, "by": "a session", "books": await self.books(MERCHANTS, moment, node)})

    def as_of(self, moment):
        return f"SET bucketbound.as_of = '{moment if moment and self.forgery != 'present' else ''}'"

    async def books(self, names, moment=None, node=None):
        _, *found = await self.send(self.as_of(moment), *(BOOKS.format(f"{name}.") for name in names), node=node)
        return dict(zip(names, map(dict, found)))

    async def copy(self):
        """Of the present, or of a moment. Each is read at the end, when its template has long gone on."""
        moment, template = self.random.choice([None, *list(self.moments)[-1:]]), self.random.choice(MERCHANTS)
        copy = {"name": f"c{next(self.numbers)}", "template": template, "moment": moment, "began": time.monotonic()}
        await self.send(self.as_of(moment), f"CREATE DATABASE {copy['name']} TEMPLATE {template}")
        self.copies.append(copy | {"ended": time.monotonic()})

    def query(self, moment):
        url = f"postgres://postgres@{','.join(node.sql for node in self.cluster.nodes)}"
        command = [self.cluster.binary, "query", "--url", url, "--databases", "m*", "--as-of", moment, BOOKS.format("")]
        printed = subprocess.run(command, capture_output=True, text=True, timeout=120, check=True).stdout
        books = {name: {} for name in MERCHANTS}
        for name, payment, cents in list(csv.reader(printed.splitlines()))[1:]:
            books[name][int(payment)] = int(cents)
        self.readings.append({"moment": moment, "by": "query", "books": books})

    async def back_up(self):
        began = time.monotonic()
        done = await asyncio.to_thread(self.cluster.tool, "backup", "--to", self.place_of_backup())
        self.director.note(f"a backup exits with {done.returncode}")
        self.backup = None if done.returncode else {"began": began, "ended": time.monotonic()}

    def place_of_backup(self):
        argv = self.cluster.nodes[0].argv
        return f"s3://{argv[argv.index('--bucket') + 1].split('/')[2]}/{BACKUP}"

    async def strike(self, fault):
        owners = await self.director.owners()
        node = self.random.choice([node for node in self.cluster.nodes if node in map(owners.get, MERCHANTS)])
        self.director.note(fault, node=node.number)
        match fault:
            case "kill" | "terminate":
                how = signal.SIGKILL if fault == "kill" else signal.SIGTERM
                await self.director.restart(node, how, "empty", asyncio.sleep(1))
            case "pause briefly" | "pause past the lease":
                with self.director.paused(node.process):
                    await asyncio.sleep(2 if fault == "pause briefly" else 18)
            case "kill everything":
                await self.restart_empty()
        await asyncio.gather(*(node.ready() for node in self.cluster.nodes))

    async def restart_empty(self):
        await self.cluster.kill_nodes()
        for node in self.cluster.nodes:
            node.wipe()
        await self.cluster.start_nodes()

    async def settled(self, names):
        address = self.cluster.nodes[0].sql
        rows = [await insist(address, BOOKS.format(f"{name}.")) for name in names]
        return {name: {int(payment): int(cents) for payment, cents in found} for name, found in zip(names, rows)}

    def judge(self, what, books, when):
        """`books` claim to be of one moment between the two times in `when`."""
        if len(books) > 1 and (total := sum(entries[0] for entries in books.values())):
            yield f"{what}: the balances add up to {total}"
        for name, entries in books.items():
            if 2 * entries[0] != sum(entries.values()):
                yield f"{what}: the balance of {name} is not the sum of its entries"
            if any(cents != self.payments[number]["sides"].get(name) for number, cents in entries.items() if number):
                yield f"{what}: {name} has an entry that nobody made"
        for number, payment in self.payments.items():
            seen = [number in books[name] for name in payment["sides"] if name in books]
            if any(seen) and not all(seen):
                yield f"{what}: payment {number} is torn"
            elif any(seen) and payment["outcome"].startswith("refused"):
                yield f"{what}: holds payment {number}, which was {payment['outcome']}"
            elif any(seen) and payment["began"] > when["ended"]:
                yield f"{what}: holds payment {number}, which began later"
            elif not all(seen) and payment["outcome"] == "committed" and payment["ended"] < when["began"]:
                yield f"{what}: lacks payment {number}, which had been acknowledged"

    def violations(self, present):
        first = {}
        for reading in self.readings:
            moment, books = reading["moment"], reading["books"]
            if first.setdefault(moment, books) is books:
                yield from self.judge(moment, books, self.moments[moment])
            elif books != first[moment]:
                yield f"{moment}: changed, as read by {reading['by']}"
        in_order = [*sorted(first.items()), ("the present", present)]
        for (moment, earlier), (later_moment, later) in itertools.pairwise(in_order):
            if any(earlier[name].keys() - later[name].keys() for name in MERCHANTS):
                yield f"{later_moment}: lacks something that {moment} holds"
        yield from self.judge("the present", present, dict.fromkeys(["began", "ended"], time.monotonic()))
        for copy in self.copies:
            what, template, moment = f"copy {copy['name']}", copy["template"], copy["moment"]
            if moment is None:
                yield from self.judge(what, {template: copy["entries"]}, copy)
            elif copy["entries"] != first[moment][template]:
                yield f"{what}: differs from {template} as of {moment}"
        yield from self.judge("the backup", self.backup["books"], self.backup)
        committed = sum(payment["outcome"] == "committed" for payment in self.payments.values())
        has_both_copies = len({copy["moment"] is None for copy in self.copies}) == 2
        if not self.forgery and (committed < 200 or len(first) < 20 or not has_both_copies):
            yield "too little got through to show anything"

    async def run(self):
        await self.cluster.start(3, ["--threads", "2"])
        for name in MERCHANTS:
            await insist(self.cluster.nodes[0].sql, SCHEMA.format(name))
        errands = [*[(self.pay, 0.05)] * PAYERS, (self.take_moment, 0.4), (self.revisit, 0.2), (self.copy, 1)]
        clients = asyncio.gather(*(self.repeat(*errand) for errand in errands))
        for fault in FAULTS[:1] if self.forgery else FAULTS:
            await asyncio.sleep(4)
            await asyncio.gather(self.strike(fault), self.back_up())
        if not self.backup:
            await self.back_up()
        assert self.backup, "no backup succeeded, even without a fault"
        self.is_over = True
        await clients

        await self.restart_empty()
        present = await self.settled(MERCHANTS)
        for moment, node in zip(self.moments, itertools.cycle(self.cluster.nodes)):
            await self.read(moment, node)
        for moment in list(self.moments)[::10]:
            await asyncio.to_thread(self.query, moment)
        for name in MERCHANTS:
            await insist(self.cluster.nodes[0].sql, f"DROP DATABASE {name}")
        await self.restart_empty()
        for copy in self.copies:
            copy["entries"] = (await self.settled([copy["name"]]))[copy["name"]]
        await self.cluster.kill_nodes()

        verdicts, place = [await asyncio.to_thread(self.cluster.tool, "verify")], self.place_of_backup()
        for node in self.cluster.nodes:
            node.argv[node.argv.index("--bucket") + 1] = place
            node.wipe()
        verdicts.append(await asyncio.to_thread(self.cluster.tool, "verify"))
        promoted = await asyncio.to_thread(self.cluster.tool, "promote")
        assert not promoted.returncode, promoted.stderr
        await self.cluster.start_nodes()
        self.backup["books"] = await self.settled(MERCHANTS)
        await self.cluster.kill_nodes()
        await asyncio.sleep(0.5)  # The proxies let go of their connections.
        unsound = [f"verify refuses a bucket: {it.stdout}{it.stderr}" for it in verdicts if it.returncode]
        return [*self.violations(present), *dict.fromkeys(self.surprises), *unsound]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default="target/release/bucketbound")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--doctor", choices=["torn", "present"], help="to see this fail: commit each half alone, or leave as_of unset"
    )
    options, directory = parser.parse_args(), Path(tempfile.mkdtemp(prefix="bucketbound-past-"))
    cluster = Cluster(options.binary.resolve(), directory, proxies_peers=True)
    past = Past(cluster, options.seed, options.doctor)
    try:
        failures = [*asyncio.run(past.run()), *cluster.troubles, *cluster.panics()]
    finally:
        cluster.close()
        parts = ["payments", "moments", "readings", "copies", "backup"]
        record = {part: getattr(past, part) for part in parts} | {"faults": past.director.events}
        (directory / "record.json").write_text(json.dumps(record))
    (directory / "failures.txt").write_text("\n".join(failures))
    outcomes = dict(collections.Counter(payment["outcome"] for payment in past.payments.values()))
    print(f"{len(past.readings)} readings of {len(past.moments)} moments; {len(past.copies)} copies; {outcomes}")
    print(*failures[:20], f"{len(failures)} failures; the record is in {directory}", sep="\n")
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    main()
