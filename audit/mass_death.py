"""Another course of faults: payments pile up behind decisions that hang, and then many nodes die on a weak bucket.

Promise 5 assumes a bucket at its usual speed, so the 30 s run from the moment that it is mended.
"""

import asyncio
import collections
import contextlib
import re
import time

from client import Client
from faults import Director
from workload import DATABASES, Payer

REQUEST = re.compile(rb"(GET|PUT|POST|DELETE) (/\S*) HTTP/1\.1\r\n")
TERM = re.compile(r"/decision/(\w+)/\d+/(\d*)")


class WidePayer(Payer):
    def database(self):
        return self.random.choice(DATABASES[:12])


class CalmClient(Client):
    """Waits after a failure, so that refusals do not fill the record."""

    async def run(self, steps, **how):
        entry = await super().run(steps, **how)
        await asyncio.sleep(0 if entry["outcome"] == "committed" else self.random.uniform(0, 0.6))
        return entry


def payers(number, size, seed, addresses, path, stop):
    async def all_clients():
        with open(path, "w") as record:
            clients = [CalmClient(f"w{number}x{index}", seed, record, WidePayer) for index in range(size)]
            await asyncio.gather(*(client.work(addresses, stop, {"string": 3, "pipeline": 1}) for client in clients))

    asyncio.run(all_clients())


class Weakness:
    """Stands before the bucket for all nodes. It hangs some keys, rations the rest, and sees who reads decisions."""

    def __init__(self):
        self.hung, self.rate, self.last_turn, self.changed = None, None, 0, asyncio.Event()
        self.writes = collections.Counter()  # By sequencer.
        self.sealers = []  # Only a node that finds a term sealed, or seals it, reads its objects.

    def set(self, hung=None, rate=None):
        """Whatever was waiting goes to the bucket now, unless it still hangs, even if its sender is dead."""
        self.hung, self.rate, self.last_turn = hung and re.compile(hung), rate, 0
        self.changed.set()
        self.changed = asyncio.Event()

    def gate(self, node):
        async def admit(data):
            if not (request := REQUEST.match(data)):
                return False
            path, asked = request[2].decode().replace("%2F", "/"), time.monotonic()
            term = TERM.search(path)
            if term and term[2] and request[1] == b"PUT":
                self.writes[term[1]] += 1
            elif term and term[2] and request[1] == b"GET":
                self.sealers.append(node)
            while self.hung and self.hung.search(path):
                await self.changed.wait()
            if self.rate:
                self.last_turn = max(self.last_turn, time.monotonic()) + 1 / self.rate
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self.changed.wait(), self.last_turn - time.monotonic() + 0.15)
            return time.monotonic() - asked > 0.1

        return admit


class Undertaker(Director):
    def __init__(self, cluster, seed, record):
        super().__init__(cluster, seed, record)
        self.bucket = Weakness()
        for node in cluster.nodes:
            node.bucket.gate = self.bucket.gate(node.number)

    async def harm_the_sealer(self, how, seconds):
        """Strikes the first node that is seen to read a term."""
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            await asyncio.sleep(0.01)
            for number in self.bucket.sealers[:1]:
                node = self.cluster.nodes[number]
                if how and node.process.poll() is None:
                    self.note(f"{how} the sealer", node=number)
                    if how == "kill":
                        await node.stop()
                        await node.start()
                    else:
                        with self.paused(node.process) if how == "pause" else self.cut(node, [], ["in"]):
                            await asyncio.sleep(until - time.monotonic())
                    how = None

    async def mass_death(self, share, harm):
        nodes, draws = self.cluster.nodes, self.random
        dying = draws.sample(nodes, round(len(nodes) * share))
        stuck = f"/decision/{self.bucket.writes.most_common(1)[0][0]}/"
        part = draws.choice(["", f"|/{draws.randrange(16):x}[0-9a-f]/"])
        rate, pile = draws.choice([150, 300, 600]), round(draws.uniform(1, 4), 1)
        self.note("decisions hang", hung=stuck + part, seconds=pile)
        self.bucket.set(hung=stuck + part)
        await asyncio.sleep(pile)

        self.note("mass death", nodes=[node.number for node in dying], rate=rate)
        await asyncio.gather(*(node.stop() for node in dying))
        self.bucket.sealers.clear()
        self.bucket.set(hung=stuck + part, rate=rate)
        for node in dying:
            node.wipe()
        if share == 1:
            await asyncio.gather(*(node.start() for node in dying))
        harming = asyncio.create_task(self.harm_the_sealer(harm, 14))
        await asyncio.sleep(draws.uniform(4, 9))
        self.bucket.set(rate=rate)
        await harming

        self.bucket.set()
        self.note("the bucket is mended")
        await self.await_service(paying=True)
        self.note("sealers", nodes=sorted(set(self.bucket.sealers)))
        if share < 1:
            await asyncio.gather(*(node.start() for node in dying))
        await asyncio.gather(*(node.ready() for node in nodes))
        await self.await_service(through=dying, paying=True)
        self.bucket.writes.clear()
        await asyncio.sleep(5)

    async def run(self, _seconds):
        self.note("calm")
        await asyncio.sleep(8)
        rounds = [(share, harm) for share in (0.5, 1) for harm in (None, "kill", "pause", "cut")]
        for share, harm in self.random.sample(rounds, len(rounds)):
            await self.mass_death(share, harm)
