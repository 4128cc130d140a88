"""Runs clients against a local cluster while it fails, then checks their record against each promise."""

import argparse
import asyncio
import collections
import gc
import json
import multiprocessing
import os
import random
import sys
import tempfile
import time
from pathlib import Path

import check
import crates
import doctor
import edges
from check_edges import Checker
from client import Client, crowd
from cluster import Cluster
from faults import Director
from mass_death import Undertaker, payers
from workload import DATABASES, TENANTS, plain, schema

NODES, CROWDS, CROWD_SIZE = 4, 3, 28
MASS_DEATH_NODES, PAYING_CROWD_SIZE = 8, 150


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


async def read_back(address, db):
    tables = await insist(address, f"SELECT tablename FROM pg_tables WHERE schemaname = '{db}'")
    return {
        "cells": await insist(address, f"SELECT id, n, cents, md5(pad), trail FROM {db}.cells"),
        "receipts": await insist(address, f"SELECT id, key, token, md5(pad) FROM {db}.receipts"),
        "tables": [name for (name,) in tables if name not in ("cells", "receipts", "crates")],
        "crates": [await insist(address, crates.WEIGH.format(db=db, crate=crate)) for crate in crates.CRATES],
    }


async def make_record(options, cluster, directory):
    await cluster.start(MASS_DEATH_NODES if options.mass_death else NODES, options.node_flags)
    addresses = [node.sql for node in cluster.nodes]
    await asyncio.gather(*(insist(addresses[0], schema(db)) for db in DATABASES))
    spawn = multiprocessing.get_context("spawn")
    stop, crowds = spawn.Event(), []
    for number in range(CROWDS + 1):
        clients, size = (payers, PAYING_CROWD_SIZE) if options.mass_death and number else (crowd, CROWD_SIZE)
        clients = edges.crowd if number == CROWDS else clients
        arguments = (number, size, options.seed, addresses, directory / f"clients-{number}.jsonl", stop)
        crowds.append(spawn.Process(target=clients, args=arguments, daemon=True))
        crowds[-1].start()
    with open(directory / "clients-probes.jsonl", "w") as record:
        director = (Undertaker if options.mass_death else Director)(cluster, options.seed, record)
        await director.run(options.seconds)

    director.note("kill every node under load, wipe every disk, and read back")
    await cluster.kill_nodes()
    stop.set()
    for process in crowds:
        await asyncio.to_thread(process.join)
        assert process.exitcode == 0, "a client process failed, so the record is incomplete"
    for node in cluster.nodes:
        node.wipe()
    await cluster.start_nodes()
    ends = await asyncio.gather(*(read_back(addresses[index % NODES], db) for index, db in enumerate(DATABASES)))
    guests = {}
    for db, tenant in TENANTS.items():
        rows = await insist(addresses[0], f"SELECT token FROM {tenant}.guests ORDER BY id", check.NO_TENANT)
        guests[db] = rows and [token for (token,) in rows]
    databases = [name for (name,) in await insist(addresses[0], "SELECT datname FROM pg_database")]
    await cluster.kill_nodes()
    verified = await asyncio.to_thread(cluster.verify, random.Random(options.seed))
    end = {"end": dict(zip(DATABASES, ends)), "guests": guests, "events": director.events}
    end.update(databases=databases, verify=verified)
    (directory / "end.json").write_text(json.dumps({**end, "troubles": cluster.troubles + cluster.panics()}))


def report(record, checker):
    errors = collections.Counter(s["error"] for t in record["transactions"] for s in t["steps"] if "error" in s)
    print(f"{len(record['transactions'])} transactions: {dict(checker.counts)}\nerrors: {dict(errors.most_common())}")
    print(f"seconds until all databases took writes: {checker.recoveries}\nload average: {os.getloadavg()[1]:.0f}")
    print(f"slowest refusal under overload: {checker.slowest_refusal:.1f} s")
    for name, violations in checker.found.items():
        print(f"{name:12} {f'FAILED {len(violations)} times' if violations else 'holds'}")
        for violation in violations[:5]:
            print(f"    {violation[:600]}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog="Flags after -- go to every node.")
    parser.add_argument("--binary", type=Path, default="target/release/bucketbound")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--seconds", type=int, default=215, help="when the storm of faults ends; the first 100 or so are fixed"
    )
    parser.add_argument(
        "--dir", type=Path, help="where the record and the logs go (default: a new temporary directory)"
    )
    parser.add_argument("--mass-death", action="store_true", help="instead, kill many nodes on a weak bucket")
    parser.add_argument("--bucket-flags", default="", help="such as --bucket-flags='--bandwidth 20MB'")
    parser.add_argument("--recheck", action="store_true", help="only check the record that is already in --dir")
    parser.add_argument(
        "--doctor", action="store_true", help="then forge the record, to prove that each check can fail"
    )
    parser.add_argument("node_flags", nargs="*")
    options = parser.parse_args()
    directory = (options.dir or Path(tempfile.mkdtemp(prefix="bucketbound-audit-"))).resolve()
    if not options.recheck:
        print(f"seed {options.seed}, record in {directory}", flush=True)
        (directory / "cluster").mkdir(parents=True)
        cluster = Cluster(
            options.binary.resolve(), directory / "cluster", not options.mass_death, options.bucket_flags.split()
        )
        try:
            asyncio.run(make_record(options, cluster, directory))
        finally:
            cluster.close()
    gc.disable()  # Scanning a large record again and again for cycles would take longer than checking it.
    record = check.load(directory)
    checker = Checker(record).run()
    report(record, checker)
    missed = doctor.undetected(record, checker) if options.doctor else []
    sys.exit(1 if missed or any(checker.found.values()) else 0)


if __name__ == "__main__":
    main()
