"""Two courses that time service *while* a fault lasts.

Watchers on the healthy nodes each send one small transaction after another. They log in beforehand, as merchants do:
one role for each database, and one that moves money between them.
"""

import asyncio
import contextlib
import itertools
import math
import os
import re
import signal
import time

from faults import PATIENCE, Director
from workload import DATABASES, PROBE, plain

FAULT_LASTS = 28  # Seconds. Service that only comes back with the fault's end is late.
REQUEST = re.compile(rb"(GET|PUT|POST|DELETE) /")
UPLOAD, DOWNLOAD = re.compile(rb"PUT \S*/pages/"), re.compile(rb"GET \S*/pages/")
LENGTH = re.compile(rb"\r\n(?:content-length: |range: bytes=(\d+)-)(\d+)\r\n", re.IGNORECASE)
BOTH = ["in", "out"]


class Watch(Director):
    def __init__(self, cluster, seed, record):
        super().__init__(cluster, seed, record)
        self.hits = []  # For each part of a fault that could miss, how often it struck.

    async def begin(self):
        self.note("calm")
        grants = (f"CREATE ROLE of_{db} LOGIN; GRANT ALL ON DATABASE {db} TO of_{db}" for db in DATABASES)
        await self.ask("; ".join(grants))
        grants = (f"GRANT ALL ON DATABASE {db} TO teller" for db in DATABASES)
        await self.ask("; ".join(["CREATE ROLE teller LOGIN", *grants]))
        await asyncio.sleep(8)
        self.note("end of the calm")

    async def settle(self):
        """Waits until no node is in trouble and no database has moved for a while, so that each fault stands alone."""
        deadline, before = time.monotonic() + PATIENCE, None
        while time.monotonic() < deadline:
            statuses, owners = await asyncio.to_thread(self.cluster.statuses), await self.owners()
            # The roles go home a few seconds after their node is back, like any database.
            owners = {db: owners.get(db) for db in [*DATABASES, *({"pg_access"} & owners.keys())]}
            well = [node for node, status in statuses.items() if not status["trouble"]]
            if well == self.cluster.nodes and owners == before and all(owners.values()):
                return
            before = owners if well == self.cluster.nodes else None
            await asyncio.sleep(2)
        self.cluster.troubles.append(f"{PATIENCE} s after a fault, the nodes had not settled: {statuses.values()}")

    async def watch(self, client, node, databases, stop, served):
        deadline, is_waiting = math.inf, True
        while deadline == math.inf or (is_waiting and time.monotonic() < deadline):
            if stop.is_set():
                deadline = min(deadline, time.monotonic() + PATIENCE)
            steps = [client.planner.append(db, PROBE, unqualified=len(databases) == 1) for db in databases]
            if served.is_set() and not is_waiting and client.random.random() < 0.3:
                steps = [
                    {"op": "read", "db": db, "cell": PROBE, "unqualified": len(databases) == 1} for db in databases
                ]
            if client.session or await client.connect(node.sql):
                is_waiting = (await client.run(steps, patience=PATIENCE))["outcome"] != "committed"
            if not is_waiting:
                served.set()
            await asyncio.sleep(0.1 if is_waiting else client.random.uniform(0, 0.8))
        client.hang_up()

    @contextlib.asynccontextmanager
    async def watching(self, fault, victims=(), spares=False):
        """Times every database through the other nodes. If the fault `spares` what they own, that has the lower bar."""
        healthy = itertools.cycle(node for node in self.cluster.nodes if node not in victims)
        posts = [(self.client("watcher", user=f"of_{db}", dbname=db), [db]) for db in DATABASES for _ in range(2)]
        pairs = zip(DATABASES, self.random.sample(DATABASES, len(DATABASES)))
        posts += [
            (self.client("watcher", user="teller", dbname="postgres"), [*two]) for two in pairs if two[0] != two[1]
        ]
        stop, served, lags = asyncio.Event(), [asyncio.Event() for _ in posts], [0]
        watches = [self.watch(client, next(healthy), dbs, stop, event) for (client, dbs), event in zip(posts, served)]
        watches = asyncio.gather(*watches, own_lag(lags, stop))
        await asyncio.wait_for(asyncio.gather(*(event.wait() for event in served)), PATIENCE)
        owners = await self.owners() if spares else {}
        spared = [db for db in DATABASES if owners.get(db) not in (None, *victims)]
        self.note(fault, nodes=[node.number for node in victims])
        since, lags[:] = time.monotonic(), [0]
        yield
        stop.set()
        await watches
        watchers = {client.name: databases for client, databases in posts}
        noise = {"own lag": round(max(lags), 2), "load": round(os.getloadavg()[0])}
        self.note("its end", fault=fault, since=since, watchers=watchers, spared=spared, hits=self.hits, **noise)
        self.hits = []


async def own_lag(lags, stop):
    """This process carries the nodes' traffic and the watchers', so they stall whenever it does."""
    while not stop.is_set():
        began = time.monotonic()
        await asyncio.sleep(0.02)
        lags.append(time.monotonic() - began - 0.02)


def noise(megabytes):
    """A query of rows that compress by no more than half."""
    digests = int(megabytes * 1e6 / 32)
    return f"SELECT string_agg(md5(random()::text), '') FROM generate_series(1, {digests}) i GROUP BY i / 1000"


class GrayFailures(Watch):
    """Something is slow or half broken, and nothing is plainly dead."""

    @contextlib.contextmanager
    def delaying(self, nodes, pattern, seconds):
        delayed = []

        async def gate(data):
            if pattern.match(data):
                delayed.append(data[:100])
                await asyncio.sleep(seconds)
            return False

        with meddling(nodes, "gate", gate):
            yield
        self.hits.append(len(delayed))

    @contextlib.contextmanager
    def snagging(self, nodes, fate, test, most=math.inf):
        snagged = []

        def snag(data):
            if len(snagged) < most and test(data):
                snagged.append(data[:100])
                return fate
            return None

        with meddling(nodes, "snag", snag):
            yield
        self.hits.append(len(snagged))

    def losing_one(self, pattern, db):
        """Loses the first transfer of this database's pages that has over 128 KiB."""

        def is_it(data):
            size = pattern.match(data) and f"/{db}/".encode() in data[:200] and LENGTH.search(data, 0, 2000)
            return size and int(size[2]) - int(size[1] or 0) > 128 << 10

        return self.snagging(self.cluster.nodes, "lose", is_it, most=1)

    async def heave(self, node, db, sql):
        """Sends a large statement until it commits. It is timed as a watcher is."""
        client, deadline = self.client("heaver"), time.monotonic() + PATIENCE
        while time.monotonic() < deadline:
            is_connected = client.session or await client.connect(node.sql)
            if is_connected and (await client.run([plain(sql)], patience=PATIENCE))["outcome"] == "committed":
                break
            await asyncio.sleep(0.2)
        client.hang_up()
        self.heavers[client.name] = [db]

    async def load(self, node, db, megabytes):
        await self.heave(node, db, f"DELETE FROM {db}.ballast; INSERT INTO {db}.ballast {noise(megabytes)}")

    @contextlib.asynccontextmanager
    async def watching(self, fault, victims=()):
        self.heavers = {}
        async with super().watching(fault, victims):
            yield
        self.events[-1]["watchers"] |= self.heavers

    async def cast(self):
        """A database, its owner and another node."""
        await self.settle()
        db = self.random.choice(DATABASES)
        owner = (await self.owners())[db]
        return db, owner, next(node for node in self.cluster.nodes if node is not owner)

    async def split(self):
        nodes = self.cluster.nodes
        for node in self.random.sample(nodes, len(nodes)):
            await self.restart(node, signal.SIGTERM, "kept", asyncio.sleep(self.random.uniform(0, 0.5)))
            await node.ready()
        await self.settle()
        four = self.random.sample(nodes, 4)
        async with self.watching("nine nodes, started at different times, split five to four", four):
            with contextlib.ExitStack() as holds:
                for node, other, direction in itertools.product(nodes, nodes, BOTH):
                    if (node in four) != (other in four):
                        holds.enter_context(node.peers.holding(direction, other.number))
                await asyncio.sleep(FAULT_LASTS)

    async def slow_bucket(self):
        _, owner, _ = await self.cast()
        async with self.watching("3.5 s is added to one node's bucket requests", [owner]):
            with self.delaying([owner], REQUEST, 3.5):
                await asyncio.sleep(FAULT_LASTS)

    async def failing_uploads(self, fate):
        db, owner, other = await self.cast()
        async with self.watching(f"one node's page uploads fail ({fate}), and its log works", [owner]):
            with self.snagging([owner], fate, UPLOAD.match):
                await asyncio.gather(self.load(other, db, 0.5), asyncio.sleep(FAULT_LASTS))

    async def lost_upload(self):
        db, owner, other = await self.cast()
        async with self.watching("a 3 s stall, and later an upload of 6 MB is lost"):
            with self.delaying([owner], UPLOAD, 3):
                await self.load(other, db, 0.1)
            await asyncio.sleep(3)
            with self.losing_one(UPLOAD, db):
                await self.load(other, db, 6)

    async def lost_download(self):
        nodes, large = self.cluster.nodes, self.random.choice(DATABASES)
        await self.load(nodes[0], large, 6)
        await self.cluster.kill_nodes()
        for node in nodes:
            node.wipe()
        since = time.monotonic()
        with self.losing_one(DOWNLOAD, large):
            with self.delaying(nodes, DOWNLOAD, 3):
                await self.cluster.start_nodes()
                await asyncio.sleep(3)
            async with self.watching("a 3 s stall, and later a large download is lost"):
                await self.heave(nodes[0], large, f"SELECT max(md5(body)) FROM {large}.ballast")
        # The loss may come before every watcher has been served, so their first tries count too.
        self.events[-1].update(since=since, hits=self.events[-1]["hits"] + self.hits)
        self.hits = []

    async def blip(self):
        await self.settle()
        seconds, nodes = round(self.random.uniform(2, 8), 1), self.cluster.nodes

        async def write(db):
            while time.monotonic() < until:
                await self.load(nodes[0], db, 8)

        owners = await self.owners()
        databases = sorted(DATABASES, key=lambda db: owners[db].number)[:4]
        async with self.watching(f"a blip of {seconds} s under four writers of 8 MB"):
            until = time.monotonic() + 4 + seconds + 3
            writers = asyncio.gather(*map(write, databases))
            await asyncio.sleep(4)
            with self.snagging(nodes, "lose", bool):
                await asyncio.sleep(seconds)
            await writers

    async def run(self, _seconds):
        await asyncio.gather(*(self.ask(f"CREATE TABLE {db}.ballast (body text)") for db in DATABASES))
        await self.begin()
        await self.split()
        while len(self.cluster.nodes) > 3:
            await self.cluster.nodes[-1].stop(signal.SIGTERM)
            self.cluster.nodes.pop()
        await self.slow_bucket()
        await self.failing_uploads("reset")
        await self.failing_uploads("lose")
        await self.lost_upload()
        await self.lost_download()
        await self.blip()


@contextlib.contextmanager
def meddling(nodes, hook, function):
    for node in nodes:
        setattr(node.bucket, hook, function)
    yield
    for node in nodes:
        setattr(node.bucket, hook, None)


class Bystanders(Watch):
    """The two nodes that everyone might need fail in each way, for long enough to be replaced."""

    async def sequencer(self):
        statuses = await asyncio.to_thread(self.cluster.statuses)
        _, incarnation = max(status["term"] for status in statuses.values() if status["term"])
        return next(node for node, status in statuses.items() if status["incarnation"] == incarnation)

    async def owner_of_the_roles(self):
        return (await self.owners())["pg_access"]

    async def run(self, _seconds):
        await self.begin()
        async with self.watching("no fault", spares=True):
            await asyncio.sleep(10)
        parts = {"the sequencer": self.sequencer, "the roles' owner": self.owner_of_the_roles}
        for (part, find), harm in itertools.product(parts.items(), ["killed", "paused", "cut off"]):
            await self.settle()
            node = await find()
            async with self.watching(f"{part} is {harm}", [node], spares=True):
                self.hits.append(int(node is await find()))
                if harm == "killed":
                    await node.stop()
                    await asyncio.sleep(6)
                else:
                    with self.paused(node.process) if harm == "paused" else self.cut(node, BOTH, BOTH):
                        await asyncio.sleep(22)
            if harm == "killed":
                await node.start()
            await node.ready()
