"""A TCP proxy that can hold, lose or refuse traffic.

Held bytes are delivered when the hold ends, even if their sender has long since hung up or died. That is how a write
reaches the bucket after its node has been replaced.
"""

import asyncio
import contextlib


class Proxy:
    def __init__(self, address, target, identify=None):
        self.address, self.target, self.identify = address, target, identify
        self.server, self.links = None, set()
        self.holds = []  # (direction, source): "in" is toward the target, and a source of None is everyone
        self.gate = None  # Awaited with whatever goes to the target, and says whether it held that back.
        self.deafness = None  # While this pattern is set, a request that matches it is delivered but not answered.
        self.deaf = set()
        self.snag = None  # Is shown whatever goes to the target, and may answer "lose" or "reset" for that connection.

    async def listen(self):
        if not self.server:
            self.server = await asyncio.start_server(self.link, *self.address.split(":"), backlog=1024)

    def refuse(self):
        if self.server:
            self.server.close()
        self.server = None
        self.reset()

    def reset(self):
        for writer in list(self.links):
            writer.transport.abort()

    @contextlib.contextmanager
    def holding(self, direction, source=None):
        self.holds.append((direction, source))
        try:
            yield
        finally:
            self.holds.remove((direction, source))

    @contextlib.contextmanager
    def losing_replies(self, pattern):
        self.deafness = pattern
        try:
            yield
        finally:
            self.deafness = None
            for writer in self.deaf:
                writer.transport.abort()
            self.deaf.clear()

    async def link(self, near_reader, near_writer):
        writers = [near_writer]
        with contextlib.suppress(OSError, asyncio.CancelledError):
            source = self.identify and self.identify(near_writer.get_extra_info("peername"), self.address)
            far_reader, far_writer = await asyncio.open_connection(*self.target.split(":"))
            writers.append(far_writer)
            self.links.update(writers)
            await asyncio.gather(
                self.pump(near_reader, far_writer, "in", source, near_writer),
                self.pump(far_reader, near_writer, "out", source, near_writer),
            )
        for writer in writers:
            self.links.discard(writer)
            writer.close()

    async def pump(self, reader, writer, direction, source, caller):
        was_held, fate = False, None
        with contextlib.suppress(OSError):
            while True:
                data = await reader.read(1 << 18)
                while (direction, None) in self.holds or (direction, source) in self.holds:
                    was_held = True
                    await asyncio.sleep(0.05)
                if not data:
                    break
                if direction == "in" and self.deafness and self.deafness.match(data):
                    self.deaf.add(caller)
                fate = fate or (self.snag and direction == "in" and self.snag(data))
                if fate == "reset":
                    caller.transport.abort()
                    break
                if writer in self.deaf or fate == "lose":
                    continue
                if self.gate and direction == "in":
                    was_held |= await self.gate(data)
                writer.write(data)
                await writer.drain()
        if was_held:
            await asyncio.sleep(0.5)  # A server may drop a request whose sender has gone: give it time to act.
        writer.close()
