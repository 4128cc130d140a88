"""Proves that each check can fail: forges one fact at a time in a record that passed, and expects that check to object."""

import contextlib

from check import CHECKS, PROMPT, Checker, is_across, is_whole, target
from workload import GUARD


@contextlib.contextmanager
def forged(thing, **changes):
    original = dict(thing)
    thing.update(changes)
    yield
    thing.clear()
    thing.update(original)


def forgeries(record, truth):
    """Each forgery with the check that must catch it."""
    transactions = record["transactions"]

    def find(outcome, test):
        return next((t, s) for t in transactions if t["outcome"] == outcome for s in t["steps"] if test(t, s))

    def without(token):
        end = record["end"][truth.writes[token][1]["db"]]
        return forged(end, receipts=[row for row in end["receipts"] if row[2] != token])

    def answer(step, version):
        trail, n, cents, digest = truth.state((step["db"], "append", step["cell"]), version, [])
        return forged(step, rows=[[step["cell"], n, trail, cents, digest]])

    payment, claim = find("committed", lambda t, s: s["op"] == "claim" and s["rows"] and not s.get("caught"))
    yield "lost", "an acknowledged receipt is missing", without(claim["token"])
    yield "resurrected", "a refused payment is there", forged(payment, outcome="absent")
    _, undo = find("committed", lambda t, s: s["op"] == "plain" and s["sql"] == "RELEASE s")
    yield "resurrected", "a write undone by a savepoint is there", forged(undo, op="undo")
    _, part = find(
        "unknown",
        lambda t, s: s["op"] == "claim" and s["token"] in truth.place and any("cents" in o for o in t["steps"]),
    )
    yield "torn", "half of an unknown payment is there", without(part["token"])
    yield "torn", "a dropped database's row is back", forged(record["guests"], d1=["ghost"])
    end = record["end"][claim["db"]]
    yield "invented", "a payment is there twice", forged(end, receipts=end["receipts"] + end["receipts"][:1])
    yield "answer", "a serial differs from the one returned", forged(claim, rows=[["-1"]])

    _, read = find("committed", lambda t, s: t["steps"] == [s] and s["op"] == "read" and int(s["rows"][0][1]) > 50)
    cell, n, trail, cents, digest = read["rows"][0]
    yield "answer", "a read is a cent out", forged(read, rows=[[cell, n, trail, int(cents) + 1, digest]])
    yield "stale", "a read is old", answer(read, 0)
    yield "order", "a read comes from the future", answer(read, len(truth.history[read["db"], "append", read["cell"]]))

    def torn_read(t, s):
        """Two versions back to back, the second from a write that overlaps the reader: only the graph can object."""
        history = truth.history[s.get("db"), "append", GUARD]
        if [step["op"] for step in t["steps"]] != ["look", "read"] or s["op"] != "read" or s["rows"][0][1] == "0":
            return False
        return truth.writer(history[int(s["rows"][0][1]) - 1])["end"] > t["start"]

    _, read = find("committed", torn_read)
    yield (
        "order",
        "a reader sees one database before a commit and another after",
        answer(read, int(read["rows"][0][1]) - 1),
    )

    _, duplicate = find("absent", lambda t, s: s.get("error") == "23505")
    yield "refusal", "a duplicate key that nobody holds", forged(duplicate, key="nobody's")
    _, debit = find(
        "absent", lambda t, s: s.get("error") == "23514" and sum(target(o) == target(s) for o in t["steps"]) == 1
    )
    yield "refusal", "a credit bounces", forged(debit, cents=1)
    yield "error", "an internal error", forged(duplicate, error="XX000")
    calm = record["events"][1]["at"]
    _, early = find("absent", lambda t, s: "error" in s and is_whole(t) and t["end"] < calm)
    yield "conflict", "a whole transaction conflicts", forged(early, error="40001")
    due = next(event for event in record["events"] if event["kind"] == "service due")
    yield "recovery", "31 s without service", forged(due, at=min(t["start"] for t in transactions) - 31)
    cut = [event for event in record["events"] if "through" in event][-1]
    yield "recovery", "a node serves no database", forged(cut, through=["nowhere"])
    paying = [event for event in record["events"] if "paying" in event][-1]
    unanswered = [t | {"outcome": "unknown"} if t["start"] > paying["at"] and is_across(t) else t for t in transactions]
    yield "recovery", "writes resume, but payments do not", forged(record, transactions=unanswered)
    _, commit = find(
        "unknown", lambda t, s: s["op"] == "commit" and s.get("error") == t["steps"][-2].get("error") == "40003"
    )
    yield "error", "COMMIT calls an unknown outcome a failure", forged(commit, error="25P02")
    _, ticket = find("absent", lambda t, s: t["style"] == "interactive" and s["op"] == "ticket" and s.get("rows"))
    _, other = find("committed", lambda t, s: s["op"] == "ticket" and s["db"] == ticket["db"])
    yield (
        "sequence",
        "a value comes again after a rollback",
        forged(ticket, rows=other["rows"][:1] + ticket["rows"][1:]),
    )
    _, own = find(
        "committed",
        lambda t, s: s["op"] == "lookup" and any(o.get("key") == s["key"] and o.get("blind") for o in t["steps"]),
    )
    yield "answer", "a transaction misses its own key", forged(own, rows=[])
    shed, _ = find("absent", lambda t, s: t["id"].startswith("flood") and s.get("error") == "40001")
    yield "overload", "a refusal is slow", forged(shed, start=shed["end"] - PROMPT - 1)
    yield "processes", "a node crashed", forged(record, troubles=["node 0 exited by itself"])
    yield "coverage", "no fault ever hit a client", forged(record, transactions=[payment])


def undetected(record, truth):
    missed, tried = [], set()
    for check, story, forgery in forgeries(record, truth):
        with forgery:
            caught = len(Checker(record).run().found[check]) > len(truth.found[check])
        print(f"  {'caught' if caught else 'MISSED'} by {check}: {story}", flush=True)
        tried.add(check)
        missed += [] if caught else [story]
    return missed + [f"nothing tries {check}" for check in CHECKS if check not in tried]
