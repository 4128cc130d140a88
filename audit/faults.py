"""The faults. First they come one at a time, and recovery from each is timed. Then they overlap."""

import asyncio
import contextlib
import random
import re
import shutil
import signal
import time

from client import LEASED, Client, insist
from edges import QuietBurster, endless, enquiry, lodging
from wire import WireClient
from workload import DATABASES, PROBE, Payer, Planner, plain

PATIENCE = 35  # Longer than the 30 s promised, so that a late recovery is seen.
FLOOD, FLOOD_SECONDS = 600, 10
PAYERS = 120
LODGERS = 8
DECISIONS = re.compile(rb"(PUT|GET) \S*/decision/")
SQUEEZES = [
    {"bandwidth": 300_000}, {"bandwidth": 2_000_000}, {"request_limit": 60}, {"request_limit": 150},
    {"connection_limit": 16}, {"connection_limit": 60},
]  # fmt: skip


class Director:
    def __init__(self, cluster, seed, record):
        self.cluster, self.seed, self.record = cluster, seed, record
        self.random, self.events, self.clients = random.Random(seed), [], 0
        self.thinkers = []

    def client(self, kind="p", planner=Planner, sender=Client, **login):
        self.clients += 1
        return sender(f"{kind}{self.clients}", self.seed, self.record, planner, **login)

    def note(self, kind, **more):
        self.events.append({"kind": kind, "at": time.monotonic(), **more})
        more.pop("watchers", None)
        print(f"  {self.events[-1]['at'] - self.events[0]['at']:6.1f} s  {kind} {more or ''}", flush=True)

    async def ask(self, sql):
        return await insist(self.cluster.nodes[0].sql, sql)

    async def owners(self):
        nodes = {node.peers.address: node for node in self.cluster.nodes}
        return {name: nodes.get(node) for name, node in await self.ask("SELECT name, node FROM pg_cluster.databases")}

    async def any_owner(self):
        """A node that has just been replaced owns nothing, and a fault there would test nothing."""
        owners = await self.owners()
        return self.random.choice([node for node in self.cluster.nodes if node in map(owners.get, DATABASES)])

    async def await_service(self, without=None, through=(), paying=False):
        """From now the 30 s run: writes to every database, through the healthy nodes, until each has answered.

        Each must also answer through every one of the nodes in `through`, and if `paying`, together with another.
        """
        terms = {"through": [node.sql for node in through], "paying": paying}
        self.note("service due", **{name: term for name, term in terms.items() if term})
        addresses = [node.sql for node in self.cluster.nodes if node is not without]
        deadline = time.monotonic() + PATIENCE

        async def probe(db, addresses):
            client = self.client()
            written = [db, next(other for other in DATABASES if other != db)] if paying else [db]
            while time.monotonic() < deadline:
                if await client.connect(client.random.choice(addresses)):
                    entry = await client.run([client.planner.append(each, PROBE) for each in written], patience=3)
                    if entry["outcome"] == "committed":
                        break
                await asyncio.sleep(0.2)
            client.hang_up()

        routes = [addresses, *([node.sql] for node in through)]
        await asyncio.gather(*(probe(db, route) for db in DATABASES for route in routes))

    async def tickets_across(self, node, db, seconds):
        """Draws a value as a fault begins, and another in the same transaction when the owner may have changed."""
        client, ticket = self.client(), {"op": "ticket", "db": db, "count": 2}
        if await client.connect(node.sql):
            await client.run([ticket | {"think": seconds}, ticket], style="interactive", patience=seconds + 10)
        client.hang_up()

    async def lodge(self, effect, name, nodes):
        client = self.client()
        if await client.connect(client.random.choice(nodes).sql):
            await client.run(lodging(client.planner, effect, name), patience=3)
        client.hang_up()

    async def depose(self, node, fault):
        """Keeps up a fault until others have taken over, then asks the old owner about what they have written."""
        ambush = [client for client in [self.client() for _ in DATABASES * 2] if await client.connect(node.sql)]
        leased = [client for client in [self.client(**LEASED) for _ in DATABASES] if await client.connect(node.sql)]
        others = [other for other in self.cluster.nodes if other is not node]
        lodgers = [(f"lodger_{client.name}", client) for client in [self.client() for _ in range(LODGERS)]]
        lodgers = [(name, client) for name, client in lodgers if await client.connect(node.sql)]
        await asyncio.gather(*(self.lodge("create", name, [node]) for name, _ in lodgers))
        with fault:
            await self.await_service(without=node)
            await asyncio.gather(*(self.lodge("drop", name, others) for name, _ in lodgers))
            asks = [
                asyncio.create_task(client.run([step], patience=10))
                for index, (client, db) in enumerate(zip(ambush, DATABASES * 2))
                for step in [
                    {"op": "scan", "db": db}
                    if index < len(DATABASES)
                    else client.planner.append(db, PROBE, blind=False)
                ]
            ]
            asks += [asyncio.create_task(client.run([enquiry(name)], patience=10)) for name, client in lodgers]
            scans = ([{"op": "scan", "db": db}] for db in DATABASES)
            asks += [asyncio.create_task(client.run(scan, patience=10)) for client, scan in zip(leased, scans)]
            await asyncio.sleep(1.5)
        await asyncio.gather(*asks)
        for client in [*ambush, *leased, *(client for _, client in lodgers)]:
            client.hang_up()

    @contextlib.contextmanager
    def paused(self, process):
        process.send_signal(signal.SIGSTOP)
        yield
        process.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def cut(self, node, peers, bucket):
        with contextlib.ExitStack() as holds:
            for direction in bucket:
                holds.enter_context(node.bucket.holding(direction))
            for direction in peers:
                holds.enter_context(node.peers.holding(direction))
                for other in self.cluster.nodes:
                    holds.enter_context(other.peers.holding(direction, node.number))
            yield

    def spoil(self, node, how):
        """Changes a stopped node's disk. Its first stop leaves the copy that later comes back as old."""
        old = node.cache.with_suffix(".old")
        if not old.exists():
            shutil.copytree(node.cache, old)
        elif how == "old":
            node.wipe()
            shutil.copytree(old, node.cache)
        if how == "empty":
            node.wipe()
        if how == "corrupt":
            self.scribble(node)

    def scribble(self, node):
        noise = random.Random(self.seed)
        for path in node.cache.rglob("*"):
            with contextlib.suppress(OSError), open(path, "r+b") as file:
                size = path.stat().st_size
                for _ in range(min(size // 3000, 5000)):
                    file.seek(noise.randrange(size))
                    file.write(noise.randbytes(1))

    async def restart(self, node, how, disk, meanwhile):
        await node.stop(how)
        await asyncio.gather(asyncio.to_thread(self.spoil, node, disk), meanwhile)
        await node.start()

    async def kill_everything(self):
        self.cluster.kill_bucket()
        await self.cluster.kill_nodes()
        for node in self.cluster.nodes:
            await asyncio.to_thread(self.spoil, node, ["old", "corrupt", "empty", "kept"][node.number % 4])
        self.cluster.start_bucket()
        await self.cluster.start_nodes()

    async def one_at_a_time(self):
        both = ["in", "out"]
        faults = {
            "kill": lambda node: self.restart(node, signal.SIGKILL, "empty", self.await_service(without=node)),
            "pause past the lease": lambda node: self.depose(node, self.paused(node.process)),
            "cut from everything": lambda node: self.depose(node, self.cut(node, both, both)),
            "cut from the bucket": lambda node: self.depose(node, self.cut(node, [], ["in"])),
            "kill everything": lambda node: self.kill_everything(),
        }
        for name in self.random.sample(list(faults), len(faults)):
            node = await self.any_owner()
            self.note(name, node=node.number)
            held = [(self.cluster.nodes[index % len(self.cluster.nodes)], db) for index, db in enumerate(DATABASES)]
            self.thinkers += [asyncio.create_task(self.tickets_across(*one, wait)) for one in held for wait in (3, 20)]
            await asyncio.sleep(0.5)
            await faults[name](node)
            await node.ready()
            await self.await_service()
            await asyncio.sleep(3)

    async def harass_node(self, node, until):
        draws = random.Random(f"{self.seed}/{node.number}")
        names = [
            "kill",
            "terminate",
            "pause",
            "cut peers",
            "cut bucket",
            "seem dead",
            "reset",
            "late writes",
            "scribble",
        ]
        await asyncio.sleep(draws.uniform(0, 8))
        while time.monotonic() < until:
            name, disk = draws.choice(names), draws.choice(["kept", "empty", "old", "corrupt"])
            seconds = draws.choices([0.3, 0.8, 2.5, 5, 17], [6, 6, 5, 2, 1])[0]
            directions = draws.choice([["in"], ["out"], ["in", "out"]])
            self.note(name, node=node.number, seconds=seconds, disk=disk, directions=directions)
            wait = asyncio.create_task(asyncio.sleep(min(seconds, until - time.monotonic())))
            match name:
                case "kill" | "terminate":
                    await self.restart(node, signal.SIGKILL if name == "kill" else signal.SIGTERM, disk, wait)
                case "pause":
                    with self.paused(node.process):
                        await wait
                case "cut peers" | "cut bucket":
                    with self.cut(node, *((directions, []) if name == "cut peers" else ([], directions))):
                        await wait
                        if draws.random() < 0.5:  # Lose what was held, rather than deliver it late.
                            (node.peers if name == "cut peers" else node.bucket).reset()
                case "seem dead":  # Its port refuses, so it is fenced while it is alive and well.
                    node.peers.refuse()
                    await wait
                    await node.peers.listen()
                case "reset":
                    while not wait.done():
                        draws.choice([node.peers, node.bucket]).reset()
                        await asyncio.sleep(0.15)
                case "late writes":  # Its last writes reach the bucket after its death.
                    with node.bucket.holding("in"):
                        await asyncio.sleep(0.2)
                        await node.stop()
                        await wait
                    await node.start()
                case "scribble":
                    await asyncio.to_thread(self.scribble, node)
            await asyncio.sleep(min(draws.uniform(3, 14), until - time.monotonic()))

    async def harass_bucket(self, until):
        draws = random.Random(f"{self.seed}/bucket")
        kill = draws.random() < 0.5
        while time.monotonic() + 35 < until:
            await asyncio.sleep(draws.uniform(12, 25))
            kill, seconds = not kill, draws.choice([0.5, 3, 3, 17])
            self.note("kill bucket" if kill else "pause bucket", seconds=seconds)
            if kill:
                self.cluster.kill_bucket()
                await asyncio.sleep(seconds)
                self.cluster.start_bucket()
            else:
                with self.paused(self.cluster.bucket):
                    await asyncio.sleep(seconds)

    async def harass_link(self, until):
        draws = random.Random(f"{self.seed}/link")
        while time.monotonic() + 25 < until:
            await asyncio.sleep(draws.uniform(6, 14))
            capacity, seconds = draws.choice(SQUEEZES), draws.choice([2, 5, 10])
            self.note("squeeze bucket", seconds=seconds, **capacity)
            with contextlib.suppress(OSError):  # The bucket may be dead, and then it forgets the squeeze.
                await self.cluster.squeeze(**capacity)
                await asyncio.sleep(seconds)
                await self.cluster.squeeze()

    async def squeeze_alone(self):
        """Leaves the bucket far less than the load needs, for longer than a lease."""
        capacity = {"bandwidth": 2_000_000, "request_limit": 150}
        self.note("squeeze, and nothing else", **capacity)
        since, before = time.monotonic(), self.cluster.fences()
        await self.cluster.squeeze(**capacity)
        await asyncio.sleep(21)
        await self.cluster.squeeze()
        self.note("end of the squeeze", since=since, fenced=sorted(self.cluster.fences() - before))
        await self.await_service(paying=True)

    async def lose_the_deciding_replies(self, nodes):
        """Decisions are stored, but these nodes never hear so, while their clients send payments in bursts."""
        self.note("replies to decisions are lost", nodes=[node.number for node in nodes])

        async def pay(client):
            await asyncio.sleep(client.random.uniform(0, 0.3))  # Later ones would be refused at once.
            if await client.connect(client.random.choice(nodes).sql):
                await client.converse([(client.planner.own_payment(), "commit") for _ in range(2)], patience=60)
            client.hang_up()

        with contextlib.ExitStack() as losses:
            for node in nodes:
                losses.enter_context(node.bucket.losing_replies(DECISIONS))
            payments = [asyncio.create_task(pay(self.client("p", QuietBurster, WireClient))) for _ in range(60)]
            await asyncio.wait(payments, timeout=8)
        await asyncio.gather(*payments, self.await_service(paying=True))

    async def abandon_endless_writes(self):
        """Only the death of the client's node tells the owners that nobody wants these."""
        node = self.random.choice(self.cluster.nodes)
        self.note("a node dies under its clients' endless writes", node=node.number)

        async def write(client, db):
            if await client.connect(node.sql):
                await client.run(endless(client.planner, db), patience=10)
            client.hang_up()

        writes = asyncio.gather(*(write(self.client(), db) for db in DATABASES[-4:]))
        await asyncio.sleep(1)
        await self.restart(node, signal.SIGKILL, "old", self.await_service(without=node))
        await asyncio.gather(writes, node.ready())

    async def race_a_read_lease(self):
        """An owner is taken for dead at once and cannot learn so, while its clients go on with leased reads."""
        node, stop = await self.any_owner(), asyncio.Event()
        self.note("a leased reader's node seems dead", node=node.number)

        async def read(client, db):
            while not stop.is_set() and (client.session or await client.connect(node.sql)):
                await client.run([{"op": "read", "db": db, "cell": PROBE}], patience=10)
                await asyncio.sleep(0.05)
            client.hang_up()

        reads = asyncio.gather(*(read(self.client(**LEASED), db) for db in DATABASES))
        await asyncio.sleep(1.5)
        with self.cut(node, [], ["in"]):
            node.peers.refuse()
            await self.await_service(without=node)
            await node.peers.listen()
        stop.set()
        await asyncio.gather(reads, node.ready())

    async def restart_on_old_disks(self):
        """Every node gets back the disk of its first stop. They are then all given copies of one node's."""
        for source in (None, self.random.choice(self.cluster.nodes)):
            self.note("every node restarts on an old disk", source=source and source.number)
            await self.cluster.kill_nodes()
            for node in self.cluster.nodes:
                node.wipe()
                await asyncio.to_thread(shutil.copytree, (source or node).cache.with_suffix(".old"), node.cache)
            await self.cluster.start_nodes()
            await self.await_service(through=self.cluster.nodes, paying=True)
            await asyncio.sleep(2)

    async def cut_a_pair(self):
        pair = self.random.sample(self.cluster.nodes, 2)
        self.note("two nodes cut from each other", nodes=[node.number for node in pair])
        with contextlib.ExitStack() as holds:
            for node, other in (pair, pair[::-1]):
                for direction in ("in", "out"):
                    holds.enter_context(node.peers.holding(direction, other.number))
            past_the_lease = asyncio.create_task(asyncio.sleep(17))
            await self.await_service(through=pair)
            await past_the_lease
            self.note("still cut, past the lease")
            await self.await_service(through=pair)

    async def restart_in_turn(self):
        for node in self.cluster.nodes:
            self.note("rolling restart", node=node.number)
            await self.restart(node, signal.SIGTERM, "kept", asyncio.sleep(0))
            await node.ready()
            await self.await_service(through=[node])
            await asyncio.sleep(4)  # Long enough for its databases to be handed back.

    async def overload(self):
        """Leaves each node one core, and offers far more costly payments than that can run."""

        async def flood(client):
            await asyncio.sleep(client.random.uniform(0, 2))
            while time.monotonic() < until:
                if client.session or await client.connect(client.random.choice(self.cluster.nodes).sql):
                    steps = [client.planner.append(client.planner.database(), PROBE) for _ in range(2)]
                    toil = plain(
                        f"SELECT max(md5(id::text || i)) FROM {steps[0]['db']}.cells, generate_series(1, 1500) i"
                    )
                    await client.run([toil, *steps[: client.random.choice([1, 2])]], patience=PATIENCE)
                await asyncio.sleep(client.random.uniform(0, 0.5))
            client.hang_up()

        self.note("overload")
        until = time.monotonic() + FLOOD_SECONDS
        with self.cluster.starved():
            await asyncio.gather(*(flood(self.client("flood")) for _ in range(FLOOD)))
        self.note("end of the overload")
        await self.await_service()

    async def waves_of_aborts(self):
        """Under chains of payments, each node stalls for long enough to be forced, but not to be replaced.

        Then one loses the bucket for good, while it can still tell its peers that their decisions are on the way.
        """
        nodes, stop = self.cluster.nodes, asyncio.Event()
        payers = [self.client("payer", Payer) for _ in range(PAYERS)]
        addresses, styles = [node.sql for node in nodes], {"string": 3, "pipeline": 1, "synced": 1}
        load = asyncio.gather(*(payer.work(addresses, stop, styles) for payer in payers))
        self.note("waves of aborts")
        for node in nodes:
            for stall in (self.cut(node, [], ["in"]), self.cut(node, [], ["out"]), self.paused(node.process)):
                await asyncio.sleep(1)
                with stall:
                    await asyncio.sleep(self.random.uniform(0.6, 2))
        await self.await_service(paying=True)
        node = self.random.choice(nodes)
        self.note("a coordinator loses the bucket", node=node.number)
        with self.cut(node, [], ["in"]):
            await self.await_service(without=node, paying=True)
        await node.ready()
        await self.await_service(paying=True)
        stop.set()
        await load
        for payer in payers:
            payer.hang_up()

    async def run(self, seconds):
        until = time.monotonic() + seconds
        self.note("calm")
        await asyncio.sleep(8)
        await self.one_at_a_time()
        self.note("storm")
        harassed = (self.harass_node(node, until) for node in self.cluster.nodes)
        await asyncio.gather(self.harass_bucket(until), self.harass_link(until), *harassed)
        await self.cluster.squeeze()
        self.note("end of the storm")
        await self.await_service()
        await asyncio.gather(*self.thinkers, *(node.ready() for node in self.cluster.nodes))
        await self.restart_in_turn()
        await self.overload()
        await self.cut_a_pair()
        await self.waves_of_aborts()
        await self.squeeze_alone()
        await self.lose_the_deciding_replies([self.random.choice(self.cluster.nodes)])
        await self.lose_the_deciding_replies(self.cluster.nodes)
        await self.abandon_endless_writes()
        await self.race_a_read_lease()
        await self.restart_on_old_disks()
