"""A client that writes the protocol's messages itself, since libpq will not send a simple query before the last is answered."""

import asyncio
import contextlib
import json
import struct
import time

import crates
from client import LOST, Client, inline, outcome
from workload import plain, statement

STARTUP, CANCEL = 196608, 80877102


def message(kind, body):
    return kind + struct.pack("!i", len(body) + 4) + body


class Wire:
    """One connection."""

    @classmethod
    async def open(cls, address, patience=2):
        self = cls()
        self.address, self.status = address, "I"
        async with asyncio.timeout(patience):
            self.reader, self.writer = await asyncio.open_connection(*address.split(":"))
            try:
                self.writer.write(message(b"", struct.pack("!i", STARTUP) + b"user\0postgres\0\0"))
                while (reply := await self.receive())[0] != b"Z":
                    if reply[0] == b"K":
                        self.key = reply[1]
            except BaseException:
                self.close()
                raise
        return self

    async def receive(self):
        try:
            kind, length = struct.unpack("!ci", await self.reader.readexactly(5))
            return kind, await self.reader.readexactly(length - 4)
        except asyncio.IncompleteReadError as error:
            raise OSError("connection lost") from error

    def encode(self, query, with_data=True):
        """One simple query, and the data of the COPY that ends it."""
        texts = [crates.statement(step) if step["op"] == "load" else inline(*statement(step)) for step in query]
        for step, text in zip(query, texts):
            step.update(sent=time.monotonic(), sql=text[:200])
        data = self.copy_data(query[-1]) if with_data and crates.is_copy(query[-1]) else []
        return b"".join([message(b"Q", "; ".join(texts).encode() + b"\0"), *data])

    def copy_data(self, step):
        data = crates.stream(step)
        return [*(message(b"d", data[at : at + 30_011]) for at in range(0, len(data), 30_011)), message(b"c", b"")]

    async def hear(self, query, on_copy=None):
        """Notes the answers to one query. An error after the last statement's answer is that of its commit."""
        answered, rows = 0, []
        while True:
            kind, body = await self.receive()
            step = query[min(answered, len(query) - 1)]
            if kind == b"D":
                rows.append(list(values(body)))
            elif kind == b"G" and on_copy:
                await on_copy(step)
            elif kind == b"C":
                step.update(rows=rows, tag=body[:-1].decode(), answered=time.monotonic())
                answered, rows = answered + 1, []
            elif kind == b"E" and "error" not in step:
                fields = {field[:1]: field[1:].decode() for field in body.split(b"\0")}
                step.update(error=fields[b"C"], message=fields[b"M"], answered=time.monotonic())
            elif kind == b"Z":
                self.status = body.decode()
                query[-1]["ready"] = {"status": self.status, "statements": len(query), "answers": answered}
                return

    async def ask(self, step):
        async def send_slowly(step):
            data = self.copy_data(step)
            self.writer.write(b"".join(data[: len(data) // 2]))
            await asyncio.sleep(step["stall"])
            self.writer.write(b"".join(data[len(data) // 2 :]))

        self.writer.write(self.encode([step], with_data=False))
        await self.hear([step], send_slowly)

    async def cancel_after(self, delay):
        await asyncio.sleep(delay)
        with contextlib.suppress(*LOST):
            _, writer = await asyncio.wait_for(asyncio.open_connection(*self.address.split(":")), 2)
            writer.write(message(b"", struct.pack("!i", CANCEL) + self.key))
            writer.close()

    def close(self):
        self.writer.transport.abort()


def values(row):
    at = 2
    while at < len(row):
        (length,) = struct.unpack_from("!i", row, at)
        yield None if length < 0 else row[at + 4 : at + 4 + length].decode()
        at += 4 + max(length, 0)


def cannot_fail(step):
    """A real mistake before BEGIN would skip it, and PostgreSQL too would then commit the rest piece by piece."""
    own_key = step["op"] == "claim" and step["key"] == step["token"]
    return own_key or step["op"] in ("read", "scan") or (step["op"] == "append" and step.get("cents", 0) >= 0)


class WireClient(Client):
    """Sends either a burst of simple queries that holds one or more transactions, or one statement at a time."""

    session_type = Wire

    def divide(self, steps, ending, is_last, late_begin):
        """Cuts a transaction into queries, in such a way that no error can leave the next transaction in its block."""
        has_savepoints = any(step["op"] == "savepoint" for step in steps)
        needs_block = ending != "commit" or has_savepoints or any(map(crates.is_copy, steps[:-1]))
        if not needs_block and self.random.random() < 0.2:
            return [steps]
        safe = next((index for index, step in enumerate(steps) if not cannot_fail(step)), len(steps))
        before = self.random.randint(0, safe) if late_begin and not has_savepoints else 0
        queries = [[*steps[:before], plain("BEGIN", "begin")]]
        for step in [*steps[before:], plain(ending.upper(), ending)]:
            apart = has_savepoints or crates.is_copy(queries[-1][-1])
            apart |= step["op"] == ending and (not is_last or before > 0)
            if apart or self.random.random() < 0.5:
                queries.append([])
            queries[-1].append(step)
        return queries

    def finish(self, entry, lost):
        entry.update(end=time.monotonic(), outcome=outcome(entry["steps"], entry["style"], lost), lost=lost)
        self.record.write(json.dumps(entry) + "\n")

    async def converse(self, plans, style="burst", patience=8, interrupt=None):
        """Runs transactions, each given as its steps and its ending, and records each of them."""
        wire, entries, divided, cancel = self.session, [], [], None
        for number, (steps, ending) in enumerate(plans, 1):
            if style == "burst":
                divided.append(self.divide(steps, ending, number == len(plans), late_begin=not interrupt))
            else:
                divided.append([[step] for step in [plain("BEGIN", "begin"), *steps, plain(ending.upper(), ending)]])
            self.count += 1
            entry = {"id": f"{self.name}#{self.count}", "node": wire.address, "style": style, "interrupt": interrupt}
            entry.update(start=time.monotonic(), steps=[step for query in divided[-1] for step in query])
            entries.append(entry | {"after": entries[-1]["id"] if entries else None})
        try:
            async with asyncio.timeout(patience):
                if interrupt == "timeout":
                    await wire.ask(plain(f"SET statement_timeout = {self.random.randrange(1, 400)}"))
                if interrupt == "cancel":
                    cancel = asyncio.create_task(wire.cancel_after(self.random.uniform(0, 0.5)))
                if style == "burst":
                    wire.writer.write(b"".join(wire.encode(query) for queries in divided for query in queries))
                for entry, queries in zip(entries, divided):
                    await (self.hear_all if style == "burst" else self.step_through)(queries)
                    self.finish(entry, lost=False)
        except LOST:
            for entry in entries:
                if "end" not in entry:
                    self.finish(entry, lost=True)
        if cancel:
            await cancel
        if interrupt or entries[-1]["lost"] or wire.status != "I":
            self.hang_up()
        return entries

    async def hear_all(self, queries):
        for query in queries:
            await self.session.hear(query)

    async def step_through(self, queries):
        columns = None
        for (step,) in queries:
            if step.get("positional"):
                step["columns"] = columns
            await self.session.ask(step)
            if "error" in step and not (step.get("caught") and step["error"] in ("22012", "23505")):
                return
            columns = step["rows"] if step["op"] == "columns" else columns
            await asyncio.sleep(self.random.choice([0, 0, 0, 0.02, 0.1]) + step.get("think", 0))

    async def work(self, addresses, stop):
        while not stop.is_set():
            await asyncio.sleep(self.random.uniform(0, self.planner.pause))
            if (not self.session or self.random.random() < 0.05) and not await self.connect(
                self.random.choice(addresses), patience=0.7
            ):
                continue
            plans = [self.planner.draw()]
            interrupt = self.random.choices([None, "cancel", "timeout"], [84, 8, 8])[0]
            if any(step["op"] == "endless" for step in plans[0]):
                interrupt = self.random.choice(["cancel", "timeout"])
            stepwise = any(step.get("positional") for step in plans[0]) or self.random.random() < self.planner.stepwise
            while not interrupt and not stepwise and self.planner.several and self.random.random() < 0.3:
                plans.append(self.planner.draw())
            endings = self.random.choices(["commit", "rollback"], [1, self.planner.rollbacks], k=len(plans))
            patience = self.random.choices([self.random.uniform(0.01, 0.4), 3, 10, 40], [3, 47, 35, 15])[0]
            if any(step["op"] == "endless" for step in plans[0]):
                patience = min(patience, 1)  # A cancel request can come too early, and then nothing would end it.
            style = "interactive" if stepwise else "burst"
            for entry in await self.converse(list(zip(plans, endings)), style, patience, interrupt):
                self.planner.learn(entry)
