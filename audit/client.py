"""Sends transactions through libpq, and records each statement, its answer and their times.

It uses psycopg's thin layer over libpq, so that no retry, extra Sync or hidden statement stands between the record
and the wire. Times are the machine's monotonic clock, which all processes share.
"""

import asyncio
import contextlib
import json
import os
import random
import re
import time

import psycopg
from psycopg.pq import DiagnosticField, ExecStatus, TransactionStatus

from workload import Planner, Reader, Specialist, plain, statement

STYLES = {"string": 5, "pipeline": 3, "prepared": 3, "synced": 1, "interactive": 3}
UNDOING = ("synced", "interactive", "burst")  # A burst with savepoints has one statement in each query.
LEASED = {"options": "-c bucketbound.reads=leased"}
LOST = (psycopg.OperationalError, OSError, TimeoutError)


class Session:
    """One connection."""

    @classmethod
    async def open(cls, address, patience=2, user="postgres", **login):
        self, (host, port) = cls(), address.split(":")
        async with asyncio.timeout(patience):
            self.connection = await psycopg.AsyncConnection.connect(
                host=host, port=port, user=user, sslmode="disable", gssencmode="disable", autocommit=True, **login
            )
        self.address, self.pq, self.prepared, self.names = address, self.connection.pgconn, {}, 0
        return self

    async def next_result(self):
        loop = asyncio.get_running_loop()
        while (unsent := self.pq.flush()) or self.pq.is_busy():
            ready, socket = asyncio.Event(), self.pq.socket
            loop.add_reader(socket, ready.set)
            if unsent:
                loop.add_writer(socket, ready.set)
            try:
                await ready.wait()
            finally:
                loop.remove_reader(socket)
                loop.remove_writer(socket)
            self.pq.consume_input()
        return self.pq.get_result()

    async def string(self, steps):
        """Sends the steps as one query string, with literals inline."""
        self.pq.send_query("; ".join(inline(*statement(step)) for step in steps).encode())
        note_sent(steps)
        answered = 0
        while (result := await self.next_result()) is not None:
            note_answer(steps[min(answered, len(steps) - 1)], result)
            answered += 1

    async def pipeline(self, steps, prepare=False, sync_each=False):
        self.pq.enter_pipeline_mode()
        expected = []
        for step in steps:
            sql, parameters = statement(step)
            values = [str(value).encode() for value in parameters]
            if prepare and parameters:
                if sql not in self.prepared:
                    self.names += 1
                    self.prepared[sql] = f"p{self.names}".encode()
                    self.pq.send_prepare(self.prepared[sql], sql.encode())
                    expected.append((step, sql))
                self.pq.send_query_prepared(self.prepared[sql], values)
            else:
                self.pq.send_query_params(sql.encode(), values)
            expected.append((step, None))
            note_sent([step])
            if sync_each or step is steps[-1]:
                self.pq.pipeline_sync()
                expected.append((step, None))
        for step, parsing in expected:
            while (result := await self.next_result()) is None:
                if self.pq.status != psycopg.pq.ConnStatus.OK:
                    raise OSError("connection lost")
            if parsing and result.status == ExecStatus.COMMAND_OK:
                continue
            self.prepared.pop(parsing, None)
            note_answer(step, result)
            if result.status == ExecStatus.FATAL_ERROR and result.error_field(DiagnosticField.SEVERITY) != b"ERROR":
                raise OSError("connection lost")
        self.pq.exit_pipeline_mode()

    async def interactive(self, steps, draws):
        for step in steps:
            await draws.choice([self.string, self.pipeline])([step])
            if "error" in step and not (step.get("caught") and step["error"] in ("22012", "23505")):
                return
            await asyncio.sleep(draws.choice([0, 0, 0, 0.02, 0.1]) + step.get("think", 0))

    async def cancel_after(self, delay):
        await asyncio.sleep(delay)
        with contextlib.suppress(psycopg.Error):
            await self.connection.cancel_safe(timeout=2)

    def close(self):
        self.pq.finish()


def inline(sql, parameters):
    return re.sub(r"\$(\d)", lambda number: repr(parameters[int(number[1]) - 1]), sql)


def note_sent(steps):
    for step in steps:
        sql, parameters = statement(step)
        step.update(sent=time.monotonic(), sql=sql, parameters=[str(value)[:40] for value in parameters])


def note_answer(step, result):
    if result.status == ExecStatus.FATAL_ERROR and "error" not in step:
        code = result.error_field(DiagnosticField.SQLSTATE)
        if code is None:
            raise OSError("connection lost")
        step.update(error=code.decode(), message=result.error_field(DiagnosticField.MESSAGE_PRIMARY).decode())
        step["answered"] = time.monotonic()
    elif result.status in (ExecStatus.COMMAND_OK, ExecStatus.TUPLES_OK):
        rows = [[result.get_value(r, c).decode() for c in range(result.nfields)] for r in range(result.ntuples)]
        step.update(rows=rows, tag=result.command_status.decode(), answered=time.monotonic())


def outcome(steps, style, lost):
    """What the README's table lets a client conclude."""
    errors, savepoints = [], {}
    for step in steps:
        if "error" in step:
            errors.append(step["error"])
        if step["op"] == "savepoint":
            savepoints[step.get("name")] = len(errors)  # If it failed itself, there is nothing to go back to.
        elif step["op"] == "undo" and "sent" in step and "error" not in step and style in UNDOING:
            # ROLLBACK TO takes back an error too, unless it ended the session. In other styles an error skips it.
            saved = savepoints[step.get("name")]
            errors[saved:] = [code for code in errors[saved:] if code == "57P01"]
    last = steps[-1]
    if last.get("tag") == "COMMIT":
        return "committed"
    if last["op"] == "rollback" or "sent" not in last:
        return "absent"
    if errors:
        return "unknown" if errors[0] == "40003" else "absent"
    return "unknown" if lost else "absent" if last["op"] == "commit" else "committed"


class Client:
    """Runs transactions one after another, and appends each to the record."""

    session_type = Session

    def __init__(self, name, seed, record, planner=Planner, **login):
        self.random, self.record, self.login = random.Random(f"{seed}/{name}"), record, login
        self.name, self.planner, self.session, self.count = name, planner(self.random, name), None, 0

    async def connect(self, address, patience=2):
        self.hang_up()
        with contextlib.suppress(*LOST):
            self.session = await self.session_type.open(address, patience, **self.login)
        return self.session

    def hang_up(self):
        if self.session:
            self.session.close()
        self.session = None

    async def run(self, steps, style="string", patience=6, interrupt=None, ending=None):
        session, lost, cancel = self.session, False, None
        if ending or style in ("interactive", "synced") or any(step["op"] == "savepoint" for step in steps):
            ending = ending or "commit"
            steps = [plain("BEGIN"), *steps, plain(ending.upper(), ending)]
        self.count += 1
        entry = {"id": f"{self.name}#{self.count}", "node": session.address, "style": style, "interrupt": interrupt}
        entry.update(leased=self.login == LEASED, start=time.monotonic())
        try:
            async with asyncio.timeout(patience):
                if interrupt == "timeout":
                    await session.string([plain(f"SET statement_timeout = {self.random.randrange(1, 200)}")])
                if interrupt == "cancel":
                    delay = self.random.uniform(0, 0.7 if style == "interactive" else 0.2)
                    cancel = asyncio.create_task(session.cancel_after(delay))
                if style == "string":
                    await session.string(steps)
                elif style == "interactive":
                    await session.interactive(steps, self.random)
                else:
                    await session.pipeline(steps, prepare=style == "prepared", sync_each=style == "synced")
        except LOST:
            lost = True
        entry.update(end=time.monotonic(), outcome=outcome(steps, style, lost), lost=lost, steps=steps)
        self.record.write(json.dumps(entry) + "\n")
        if cancel:
            await cancel
        if lost or interrupt:
            self.hang_up()
        elif session.pq.transaction_status != TransactionStatus.IDLE:
            try:
                await asyncio.wait_for(session.string([plain("ROLLBACK")]), 2)
            except LOST:
                self.hang_up()
        return entry

    async def work(self, addresses, stop, styles=STYLES):
        retry = None
        while not stop.is_set():
            await asyncio.sleep(self.random.uniform(0, 0.06))
            if (not self.session or self.random.random() < 0.03) and not await self.connect(
                self.random.choice(addresses), patience=0.7
            ):
                continue
            steps = self.planner.payment(retry) if retry else self.planner.draw()
            entry = await self.run(
                steps,
                style=self.random.choices(list(styles), list(styles.values()))[0],
                patience=self.random.choices([self.random.uniform(0.01, 0.2), 2, 8, 40], [3, 70, 25, 2])[0],
                interrupt=self.random.choices([None, "cancel", "timeout"], [90, 5, 5])[0],
                ending=self.random.choices([None, "commit", "rollback"], [60, 36, 4])[0],
            )
            claims = [step for step in steps if step["op"] == "claim"]
            retry = claims[0] if claims and entry["outcome"] == "unknown" else None


async def insist(address, sql, acceptable=()):
    """The rows of a query outside the workload, asked again for as long as the answer is 40001."""
    with open(os.devnull, "w") as nowhere:
        client, deadline = Client("setup", 0, nowhere), time.monotonic() + 40
        while await client.connect(address, patience=10) and time.monotonic() < deadline:
            entry = await client.run([step := plain(sql)], patience=30)
            client.hang_up()
            if entry["outcome"] == "committed":
                return step["rows"]
            if step.get("error") in acceptable:
                return None
            if step.get("error") != "40001":
                raise RuntimeError(f"no answer: {step}")
            await asyncio.sleep(0.3)
    raise RuntimeError(f"{address} did not serve {sql}")


def crowd(number, size, seed, addresses, path, stop):
    """One process's share of the clients."""

    async def all_clients():
        with open(path, "w") as record:
            clients = [Client(f"c{number * size + index}", seed, record) for index in range(size)]
            specialists = [Client(f"s{number}x{index}", seed, record, Specialist) for index in range(size // 2)]
            clients += [Client(f"l{number}x{index}", seed, record, **LEASED) for index in range(2)]
            specialists += [
                Client(f"r{number}x{index}", seed, record, Reader, **login) for index, login in enumerate([{}, LEASED])
            ]
            await asyncio.gather(
                *(client.work(addresses, stop) for client in clients),
                *(client.work(addresses, stop, STYLES | {"interactive": 12}) for client in specialists),
            )

    asyncio.run(all_clients())
