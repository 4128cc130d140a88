"""Runs clients against a local cluster while it fails, then checks their record against each promise."""

import argparse
import asyncio
import collections
import gc
import itertools
import json
import multiprocessing
import os
import random
import sys
import tempfile
from pathlib import Path

import check
import crates
import doctor
import edges
from check_edges import Checker
from client import crowd, insist
from cluster import Cluster
from faults import Director
from gray import Bystanders, GrayFailures
from mass_death import Undertaker, payers
from workload import DATABASES, TENANTS, schema

USUAL, PAYING, EDGES = (crowd, 28), (payers, 150), (edges.crowd, None)
COURSES = {  # Who directs the faults, how many nodes there are, and each process of clients.
    "whole": (Director, 4, [USUAL, USUAL, USUAL, EDGES]),
    "mass-death": (Undertaker, 8, [USUAL, PAYING, PAYING, EDGES]),
    "gray": (GrayFailures, 9, [USUAL, EDGES]),
    "bystanders": (Bystanders, 4, [USUAL]),
}


async def read_back(address, db):
    tables = await insist(address, f"SELECT tablename FROM pg_tables WHERE schemaname = '{db}'")
    return {
        "cells": await insist(address, f"SELECT id, n, cents, md5(pad), trail FROM {db}.cells"),
        "receipts": await insist(address, f"SELECT id, key, token, md5(pad) FROM {db}.receipts"),
        "tables": [name for (name,) in tables if name not in ("cells", "receipts", "crates", "ballast")],
        "crates": [await insist(address, crates.WEIGH.format(db=db, crate=crate)) for crate in crates.CRATES],
    }


async def make_record(options, cluster, directory):
    direct, nodes, clientele = COURSES[options.course]
    await cluster.start(nodes, options.node_flags)
    addresses = [node.sql for node in cluster.nodes]
    await asyncio.gather(*(insist(addresses[0], schema(db)) for db in DATABASES))
    spawn = multiprocessing.get_context("spawn")
    stop, crowds = spawn.Event(), []
    for number, (clients, size) in enumerate(clientele):
        arguments = (number, size, options.seed, addresses, directory / f"clients-{number}.jsonl", stop)
        crowds.append(spawn.Process(target=clients, args=arguments, daemon=True))
        crowds[-1].start()
    with open(directory / "clients-probes.jsonl", "w") as record:
        director = direct(cluster, options.seed, record)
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
    ends = await asyncio.gather(
        *(read_back(node.sql, db) for node, db in zip(itertools.cycle(cluster.nodes), DATABASES))
    )
    guests = {}
    for db, tenant in TENANTS.items():
        rows = await insist(addresses[0], f"SELECT token FROM {tenant}.guests ORDER BY id", check.NO_TENANT)
        guests[db] = rows and [token for (token,) in rows]
    databases = [name for (name,) in await insist(addresses[0], "SELECT datname FROM pg_database")]
    await cluster.kill_nodes()
    verified = await asyncio.to_thread(cluster.verify, random.Random(options.seed))
    end = {"end": dict(zip(DATABASES, ends)), "guests": guests, "events": director.events}
    end.update(databases=databases, verify=verified, course=options.course)
    (directory / "end.json").write_text(json.dumps({**end, "troubles": cluster.troubles + cluster.panics()}))


def report(record, checker):
    errors = collections.Counter(s["error"] for t in record["transactions"] for s in t["steps"] if "error" in s)
    print(f"{len(record['transactions'])} transactions: {dict(checker.counts)}\nerrors: {dict(errors.most_common())}")
    print(f"seconds until all databases took writes: {checker.recoveries}\nload average: {os.getloadavg()[1]:.0f}")
    print(f"slowest refusal under overload: {checker.slowest_refusal:.1f} s")
    for wait in checker.waits:
        print("  {fault:62} outage {outage:5} s, stall {stall:4} s (own lag {own lag} s, load {load})".format(**wait))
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
    for course, help in {
        "mass-death": "kill many nodes on a weak bucket",
        "gray": "time each database's outage while something is slow or half broken",
        "bystanders": "time merchants' stalls while a node that they do not need fails",
    }.items():
        parser.add_argument(f"--{course}", dest="course", action="store_const", const=course, help=f"instead, {help}")
    parser.set_defaults(course="whole")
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
        proxies_peers = options.course != "mass-death"
        cluster = Cluster(options.binary.resolve(), directory / "cluster", proxies_peers, options.bucket_flags.split())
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
