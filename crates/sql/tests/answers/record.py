#!/usr/bin/env python3
"""Rewrites transcripts with the answers of the PostgreSQL that psql connects to.

    PGHOST=... PGPORT=... PGUSER=postgres ./record.py *.txt

The server's collation must be C. This drops and creates the schema `shop`.
"""
import subprocess
import sys

PSQL = ["psql", "-XA", "-P", "footer=off", "-P", "null=NULL", "-v", "VERBOSITY=verbose"]
SETTINGS = "options='-c search_path=shop -c TimeZone=UTC -c client_min_messages=error'"


def ask(text):
    done = subprocess.run([*PSQL, "-c", text, SETTINGS], capture_output=True, text=True)
    lines = [line for line in done.stdout.splitlines() if line]
    if done.returncode:
        _, state, message = (part.strip() for part in done.stderr.splitlines()[0].split(":", 2))
        lines.append(f"ERROR {state} {message}" if state.startswith("23") else f"ERROR {state}")
    return lines


for path in sys.argv[1:]:
    ask("DROP SCHEMA IF EXISTS shop CASCADE; CREATE SCHEMA shop")
    with open(path) as file:
        kept = [line for line in file.read().splitlines() if line[:2] in ("", "> ", "! ", "# ")]
    with open(path, "w") as file:
        for line in kept:
            print(line, *(ask(line[2:]) if line.startswith("> ") else []), sep="\n", file=file)
